# Starved coordinators kept no leader

**Found by** the history checker's runs on an overloaded machine.

**Symptom.** Three coordinators with 84 shards shared one core with 40 busy processes. In 30 s, 76 leaderships ended, 46 groups made a cold start, and 27 of 58 uploads failed.

**Cause.** The timeouts were fixed. Late heartbeats deposed leaders, although no voter was faster. After 2 s without a leader, one late answer to a state query turned the election into a cold start.
Both cost CPU time, and a follower whose heartbeat is late wakes four times as often.

**Fix.** A replica's ticks and recovery timeouts stretch with the latency of the calls to its fastest majority, from 200 ms on and up to sixfold. The latency is a median of five calls. So a
pause or one slow voter changes nothing, and a dead leader is replaced as fast as before. The same run then ended 4 leaderships, made no cold start, and failed 2 of 147 uploads. Both are single runs.

A first version subtracted the shortest round trip. Two followers that first talked during the overload then measured no delay, and the new test failed under the race detector.

**Tests.** `TestGroupCommitsWhileEveryMessageIsLaterThanTheElectionTimeout` and `TestSlowdownNeedsLastingDelaysOfEveryMajority` in `consensus`.

**Cost.** While every majority is delayed, a failover takes up to about 4 s. Starved coordinators still answer late.
