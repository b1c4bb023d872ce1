# Starved coordinators kept no leader

**Found by** the history checker's runs on an overloaded machine.

**Symptom.** Three coordinators with 84 shards shared one core with 40 busy processes. In 30 s, 76 leaderships ended, 46 groups made a cold start, and 27 of 58 uploads failed.

**Cause.** The timeouts were fixed. Late heartbeats deposed leaders, although no voter was faster. After 2 s without a leader, one late answer to a state query turned the election into a cold start.
Both cost CPU time, and a follower whose heartbeat is late wakes four times as often.

**Fix.** A replica's ticks and recovery timeouts stretch with the delay of the calls to its fastest majority, up to sixfold. The delay is a median of five calls, less the shortest round trip. So a
pause, one slow voter or a distant site changes nothing, and a dead leader is replaced as fast as before. The same run then ended 7 leaderships, made no cold start, and failed 1 of 129 uploads. Both are single runs.

**Tests.** `TestGroupCommitsWhileEveryMessageIsLaterThanTheElectionTimeout` and `TestSlowdownNeedsLastingDelaysOfEveryMajority` in `consensus`.

**Cost.** While every majority is delayed, a failover takes up to about 4 s. Starved coordinators still answer late.
