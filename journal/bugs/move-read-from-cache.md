# A move read its new files back from the page cache

**Found by** a model tester. A sector of the new disk was zeroed after its sync, and the page's move still deleted the old files.

**Cause.** The read-back used ordinary reads, which the page cache answers for any peer that fits in memory.

**Fix.** Each file is evicted first: `fadvise` on Linux, an invalidated mapping on macOS, and an unbuffered open on Windows. `peer inspect` had the same mistake, and evicts too. Only Linux's eviction has been observed. A drive's own cache can still answer for a small peer.

**Test.** `TestMoveReadsBackFromDisk`.

**Cost.** The read-back runs at the speed of the disk.
