# An old disk replaced the peers' record of its last tombstone

**Found by** a model tester, on real processes.

**Symptom.** A gateway started from an old disk beside one of three coordinators. After a further restart, it served a deleted file.

**Cause.** The gateway recorded its last tombstone once its directory was confirmed. A coordinator without a quorum confirms that, but supplies no tombstones.

**Fix.** `GetLastTombstone` has no result until every shard's leader has supplied its tombstones.

**Test.** `TestLastTombstoneAwaitsEveryShard` in `internal/gateway`.

**Cost.** While one shard has had no leader since a gateway's start, the peers do not record that gateway's deletes.
