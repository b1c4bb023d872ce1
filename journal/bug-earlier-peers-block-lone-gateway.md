# Offline peers of an earlier release block a lone gateway

**Found by** a model tester, on real processes.

**Symptom.** A gateway restarted while no other server ran. It refused reads with a credential although 7 of 10 peers answered, including all three that keep a record.

**Cause.** A peer of an earlier release leaves the count of `hasQuorum` only when it answers.

**Still open.** A fix must store which recent peers keep a record, and count a peer that has upgraded since. It was not attempted.
`TestOfflinePeersOfEarlierReleaseDoNotPreventQuorum` in `internal/gatewayd` is an expected failure.
