# `peer leave` reported success when the drive was unplugged

**Found by** a model tester of the peer, whose data directory was a drive's mount point.

**Cause.** The command took the absence of the peer's files for the end of the leave, and an empty mount point has none.

**Fix.** The command identifies the directory before it starts, and succeeds only if that same directory has lost the files.

**Test.** `TestEmptyMountPointIsNoFinishedLeave`.

**Cost.** None.

**Open.** A second model tester restarted the peer without its drive, so that it enrolled again on the empty mount point, and that peer could leave. It looks like one whose disk was erased.
Making it wait for files that it no longer has was rejected: one lost file would keep every holder of its volume from leaving. `TestLeaveWaitsForDriveThatWasAbsentAtStart` is an expected failure.
