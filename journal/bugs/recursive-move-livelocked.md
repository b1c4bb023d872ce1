# `mv -r` moved nothing over a slow uplink

**Found by** a model tester. At 512 kbit/s it moved 0 of 2,100 keys in 400 s.

**Cause.** A move names a version that expires after 9 s. Four requests of 512 changes took longer, and each renewal was appended, so every round was slower than the last. The file browser had the same design.

**Fix.** A renewed version replaces the expired one. A request whose fresh versions expire is split in four, and each part is repeated at once.

**Tests.** `TestMovesShrinkUntilTheirVersionsArriveInTime`, and `TestFileBrowser/slow-moves`.

**Cost.** None on a fast connection. On a slow one, each request is sent twice in vain for each split.
