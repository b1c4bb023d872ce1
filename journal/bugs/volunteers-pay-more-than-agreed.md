# Volunteers paid more than they had agreed

**Found by** model testers, in three ways.

| It showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| A peer that waited to leave used 1.6 GB a day. | Each of 84 shards polled it once a second. | Polls back off while they and their answers repeat, to two a second for all shards. | `TestWaitingReleaseIsPolledRarelyAndStillEnds` |
| `fsck --verify` read a large file at the volunteer's whole rate limit. | The job paced between calls, and one call reads a whole file. | The gateway paces the parts of such a file. | `TestVerificationOfLargeFileKeepsToItsRate` |
| On virtiofs, a peer saw 256 times its free space, and ignored its reserve. | Linux counts blocks in `f_frsize`, not `f_bsize`. | Use `f_frsize` there. | `TestDiskSpaceIsCountedInFragments` |

In the second minute of its wait, that peer now sends at 34 MB a day and receives at 91, and the verification takes 49% of the limit.

**Cost.** At 84 shards, a peer that changes its request during a waiting release is heard up to 42 s later.
