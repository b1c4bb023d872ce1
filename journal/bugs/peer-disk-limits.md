# A peer exceeded its free-space reserve and its lowered quota

**Found by** a model tester of the peer, with four concurrent uploads, and with `peer set --quota` during a repair.

**Cause.** Extents are sparse until their parts arrive, so the check of free space missed the rest of unfinished files. The quota was compared with the copies only at a start and at a change of settings.

**Fix.** The store subtracts the unwritten bytes of its extents from the free space. The peer compares the quota again whenever its packs exceed it and no release is active.

**Tests.** `TestUnfinishedFilesCountAgainstFreeSpace` and `TestQuotaThatIsLoweredDuringTransferStartsRelease`.

**Cost.** Reservations are serialized. A compaction's temporary output may still use the reserve, because it frees more than it takes.
