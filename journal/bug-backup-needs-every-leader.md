# `backup` fails if it cannot dial a leader (open)

**Found by** a model tester, whose operator's host could not reach one of three coordinators.

**Symptom.** Each `backup` exited with 4, and clients' listings waited for up to 3.2 s. `fsck`, `recover` and `credentials` worked.

**Cause.** A follower forwards `BeginExport`, but `ReleaseExport`, `ReadExport` and `RenewExport` dial the export's address directly. The shard therefore withholds its answers until the export's barrier times out.

**Not fixed.** No attempt was made, for lack of time. Those three calls could be forwarded too, to the coordinator that has the export.

**Test.** `TestBackupReachesLeaderThatItCannotDial`, expected to fail. It shows the failure, not the clients' wait.
`TestBackupReachesCoordinatorThatItCannotDial` shows it with a whole client and real coordinators, unless an election intervenes.
