# A peer with a full disk never executed a large removal order

**Found by** a model tester, with a peer that returned on a full disk after 1,550 deletes.

**Symptom.** The order failed at every attempt, the copies stayed, and the reserve file was gone.

**Cause.** An order had up to 4,096 files, and the peer committed all of it or none, with a reserve of 128 KiB. The tombstones' MACs had doubled an order's size. Marks could use up the reserve too.

**Fix.** On a full disk the peer halves an order, by the files' offsets, and punches holes between the parts. Marks do not release the reserve. For peers of earlier releases,
the leader sends at most 500 files in an order, and dead files before marks.

**Tests.** `TestFullDiskExecutesOrderLargerThanReserve`, `TestMarksLeaveReserveForRemovals` and `TestRemovalOrderFitsReserveOfFullDisk`.

**Cost.** A large delete takes eight times as many orders and commands. A peer without any free space refuses marks once its index block is full.

**Limit.** A tombstone needs space. Removals that free none, as of scattered files under 4 KiB or without hole punching, still wait once the reserve is used up (`TestFullDiskRemovesScatteredSmallFiles`).
