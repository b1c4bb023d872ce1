# Three ways in which requests fail or wait

**Found by** model testers, on real processes. All three are open: there was no time to attempt a fix. Each test is an expected failure.

| Symptom | Cause | Test |
| --- | --- | --- |
| A repair waited 358 s for 70 smaller owed copies | `ReserveCopyBacklog` ranks by size alone, and does not tell a repair from an owed copy. | `TestSlowDestinationGetsFileBesideSmallerOnes` |
| A restarted gateway did not reach a leader that accepts no new connection | A follower dials its forwarding connection at the first use. | `TestGatewayReachesLeaderThatAcceptsNoNewConnection` |
| `backup` failed on a host that cannot dial one coordinator | Only `BeginExport` is forwarded. The other calls dial the export's address. | `TestBackupReachesCoordinatorThatItCannotDial` |
