# `peer leave` reported success when the drive was unplugged

**Found by** a model tester of the peer, whose data directory was a drive's mount point.

**Cause.** The command took the absence of the peer's files for the end of the leave, and an empty mount point has none.

**Fix.** The command identifies the directory before it starts, and succeeds only if that same directory has lost the files.

**Test.** `TestEmptyMountPointIsNoFinishedLeave`.

**Cost.** None.

A peer that restarts without its drive is in `leave-on-empty-mount-point.md`.
