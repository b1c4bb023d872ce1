# A replaced coordinator's old disk made its successor record a rollback

**Found by** a model, in the test of [the gateways' fix](replaced-coordinator-old-disk.md). It came with the positions on peers, so no release has it.

**How it showed.** With one replica, a replaced coordinator started from a disk from before its replacement, and its successor then restarted. The successor recorded a rollback although it
had lost nothing: public buckets closed, and `fsck` exited with 8 until `recover` ran.

**Cause.** The replaced coordinator led its outdated shards. No gateway called it, but each still told it which peers were online and relayed its calls. So it stored its positions on the peers, and
those look like a lost history's. They also overwrote the successor's, which could hide a real rollback. By the code, a disk from before a restore did the same.

**Fix.** A coordinator's watch of a gateway's peers has its address, epoch and directory version. The gateway refuses it if its own directory is of a later epoch, or of a later version
that does not list that address. The coordinator then has no route to a peer, so it stores no position and starts no repair.

No position is ignored, so a successor detects whatever it did before. A refused coordinator counts no peer as a witness, and reads their positions once a gateway accepts it. A root group
that went back in time may have a coordinator that the gateways' directories lack; the refusal then ends when it exceeds their version. That needs catalog version 3, so earlier directories refuse nothing.

**Rejected.** Naming the coordinator in a position, and ignoring those of a replaced one: a gateway that missed the replacement may have acknowledged that history's changes.

**Tests.** `TestOldDiskOfReplacedCoordinatorCausesNoRollback` in `internal/e2e/servers` failed three times in three without the fix. `TestReturnToReplacedCoordinatorRecordsRollback` there loses the successor, returns to
the old disk with an empty gateway, and requires the rollback. `TestWatchOfReplacedCoordinatorIsRefused` in `internal/hub` has each rule; only it covers the epoch's.

**Cost.** One optional field of about 40 bytes in a watch. A coordinator in the rolled-back root group above places no upload until the gateways follow that group again.

**Limit, from the code and not reproduced.** A gateway of an earlier release, or one whose directory still lists the replaced coordinator, accepts the watch. The second can also acknowledge changes there,
which the successor really lacks.
