# A peer left while its absent drive had the only reachable copies

**Found by** a model tester of the peer. The computer restarted without its drive, the service enrolled again on the empty mount point, and `peer leave` reported success. The volunteer was then free to erase the drive.

**Cause.** A release looked only at the copies on record, and the empty directory's inventory had written them off. With a shared invitation the mount point was a new peer without any.

**Fix.** A leave also waits for the files that its holder has lost, and for those of offline peers of the same computer, until each has a reachable copy. The wait reason names the drive.

**Rejected.** Refusing to enrol: an empty mount point and an erased disk look the same, and a peer must return from the latter unattended.

**Test.** `TestLeaveWaitsForDriveThatWasAbsentAtStart`, with both kinds of invitation.

**Cost.** A peer that really lost a file cannot finish its leave until that file is reachable or deleted, as was already so for a damaged one.

**Limits.** If every file has been reachable elsewhere since the start, the leave ends, and the drive counts as a failed disk: repair restores `floor`. A shared invitation's two IDs are linked only within one address prefix, and if both ran this release.
