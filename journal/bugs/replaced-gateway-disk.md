# A gateway with a replaced disk refused reads without the catalog

**Found by** two model testers, on real processes. For anonymous reads, the fix for [old disks](old-disk-serves-deleted-file.md) caused it.

**Symptom.** A gateway was started empty in a healthy cluster. After a later restart without coordinators, every read got 503.

**Cause.** The peers kept the former disk's last tombstone. The catalog does not list one whose copies are gone, and an empty log did not replace the record, so the new disk counted as old.

**Fix.** Once every shard is loaded, an empty log is recorded as an empty tombstone.

**Tests.** `TestReplacedDiskServesReadsWithoutCatalog` in `internal/e2e/revocations`, and `TestLastTombstoneAwaitsEveryShard` in `internal/gateway`.

**Cost.** Until the next delete, the peers do not detect a return of the former disk.
