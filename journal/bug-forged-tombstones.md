# Two peers could make `recover` destroy any file

**Found by** a model that read the code. A test with real processes then showed it.

**Symptom.** Two peers that never held a file listed its tombstone. `recover` deleted the file, and its six honest holders removed their copies.

**Cause.** Tombstones are not authenticated, and `recover` obeyed any two. A tombstone of a later, unknown generation had the same effect.

**Fix.** A rollback stores each volume's slots, and the command names the peers that list a tombstone or a copy. The shard counts only the peers that had a slot of the file.
It needs two tombstones, and no fewer than copies. Otherwise it keeps and reports the file, and leaves the tombstone's generation unknown, since an order to remove that would cover the file.
The present holders would not do: the leader frees the slots of peers with a tombstone before `recover` runs.

**Tests.** `TestForgedTombstonesDoNotDeleteFileOfBackup` in `internal/e2e/recovery`, and `TestOnlyTombstonesOfInheritedSlotsDeleteFile` in `internal/catalog`.

**Cost.** A real delete is undone, and reported in `kept_files`, if most of the recorded holders missed it, or if the file had moved to other peers since the backup.
Tombstones have no time, so that evidence equals a forgery's. Volumes from before a rollback store one more set for each holder.

**Still open.** No slots are known of a file that the restored catalog lacks, or in a catalog below version 3, so any two peers can destroy those. Holders can destroy a file if no more of the online ones are honest.
`TestForgedTombstonesDoNotDeleteForgottenFile` shows the first as an expected failure. The full fix is a MAC in each tombstone. That changes the pack format and the peers, cannot cover
the tombstones that exist, and was not attempted.
