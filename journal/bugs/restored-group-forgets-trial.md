# A restored group forgot that its cluster is a trial

**Found by** a model tester's fuzzer, in 3 of about 20 rounds.

**Symptom.** Seconds after `restore`, one coordinator was lost and another restarted. A group of a trial cluster then waited for every voter, because its stores shared their host.

**Cause.** A coordinator can lead a restored group before it has a root replica. It took the absent directory for that of a production cluster, and logged that.

**Fix.** Without a directory, the group keeps the value in its log.

**Test.** `TestGroupStaysTrialUntilDirectoryIsKnown` covers the rule. No test forces the race.

**Cost.** None.
