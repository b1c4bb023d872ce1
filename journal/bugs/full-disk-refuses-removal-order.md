# A peer with a full disk never executed a large removal order

**Found by** a model tester, with a peer that returned on a full disk after 1,550 deletes.

**Symptom.** The order failed at every attempt, the copies stayed, and the reserve file was gone.

**Cause.** An order had up to 4,096 files, and the peer committed all of it or none, with a reserve of 128 KiB. The tombstones' MACs had doubled an order's size. Marks could use up the reserve too.

**Fix.** On a full disk the peer halves an order, by the files' offsets, and punches holes between the parts. Marks do not release the reserve. For peers of earlier releases,
the leader sends at most 500 files in an order, and dead files before marks.

**Tests.** `TestFullDiskExecutesOrderLargerThanReserve`, `TestMarksLeaveReserveForRemovals` and `TestRemovalOrderFitsReserveOfFullDisk`.

**Cost.** A large delete takes eight times as many orders and commands. A peer without any free space refuses marks once its index block is full.

## Removals that free no space

A tombstone needs space, so removals of scattered files under 4 KiB, or without hole punching, still waited once the fixed reserve was used up. The reserve file now grows with the copies, and is released in steps. The pack format is unchanged.

**Failed attempt.** The first version reserved 192 bytes for each copy. On a full ext4 image it removed half of 10,000 files of 600 bytes from 1 or 100 packs, but failed at the 203rd of 300 packs with 30 files each:
a pack's first tombstone can need four blocks of the file system. Each pack now adds 16 KiB, and all three shapes pass on that image.

**Cost.** About 95 MB on a full peer of 500 GB with the archive's mean file size. Another program that takes each released step can still use the reserve up.

**Tests.** `TestFullDiskRemovesScatteredSmallFiles`, `TestFullDiskRemovesSmallFilesOfManyVolumes`, `TestFullDiskRemovesFilesOfEarlierReleaseInManyOrders`, `TestReserveFollowsNumberOfCopies`.
