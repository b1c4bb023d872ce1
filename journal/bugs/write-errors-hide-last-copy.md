# Repair never copied a last copy from a disk that failed writes

**Found by** a model tester of the core.

**Symptom.** A file's last holder failed writes with EIO, and still answered reads. Gateways served the file for a minute beside three empty peers, nothing was copied, and the file was lost with that disk.

**Cause.** Only EROFS and a full disk were excused. Any other failure of the write probe, and any write that hung, made the peer report that it was not serving. The leader took it for offline, so the file had no source.

**Fix.** The probe reports its write and its read separately. A disk that fails only writes counts as read-only: it serves, and takes and removes nothing. So does one whose writes have hung for a minute. A read that then hangs ends that again.

**Rejected.** The leader could use a connected peer that does not serve as a source of last resort. That needs a further state in the presence, the peer table and the policy, for the same effect.

**Tests.** `TestProbeFindsFailingDiskAndDeletedFiles` and the test of a stalled sync in `internal/peer/pack`. The first expected such a disk to stop serving; it now expects that once reads fail too.

**Cost.** The copies on such a disk count as online until its reads fail, as those on a read-only disk always did.
