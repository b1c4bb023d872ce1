# Offline peers of an earlier release blocked a lone gateway

**Found by** a model tester, on real processes.

**Symptom.** A gateway restarted while no other server ran. It refused reads with a credential although 7 of 10 peers answered, including all three that keep a record.

**Cause.** A peer of an earlier release left the count of `hasQuorum` only when it answered.

**Fix.** The disk lists only the processes that have shown a record. A peer that upgrades is a new process, and is listed once it has answered a confirmed gateway.

**Test.** `TestOfflinePeersOfEarlierReleaseDoNotPreventQuorum` in `internal/gatewayd`.

**Cost.** Early in an upgrade, a few peers make the majority.
