# A coordinator's restart at the start of a partition started repairs

**Found by** a model tester, who stopped the coordinator for 2 s, up to 13 s after cutting off a gateway and 9 of 20 peers.

**Symptom.** 10 to 23 MB of repair for 22 MB stored, although no peer left.

**Cause.** The view [resumed the partition](restart-forgets-partition.md) once, at the far gateway's first failure. The near gateway still listed the peers, whose links timed out later.

**Fix.** Unless the history shows an older partition, that failure opens the same window as the loss of a gateway that was reached.

**Test.** `TestRestartAtStartOfPartitionResumesIt`.

**Cost.** After a coordinator's start beside a silent gateway, the repairs for peers that are absent or leave wait for six heartbeat intervals, or up to 10 minutes if they are at least eight and a quarter.
