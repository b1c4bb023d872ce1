# `backup` failed if it could not dial a leader

**Found by** a model tester, whose operator's host could not reach one of three coordinators.

**Symptom.** Each `backup` exited with 4, and clients' listings waited for up to 3.2 s. `fsck`, `recover` and `credentials` worked.

**Cause.** A follower forwarded `BeginExport`, but `ReleaseExport`, `ReadExport` and `RenewExport` dialled the export's address directly. The shard therefore withheld its answers until the export's barrier timed out.

**Fix.** Without a connection to the export's coordinator, those three calls go through another voter, as other calls to a leader do. `ReadExport` consumes a chunk at each
execution, so `backup` now checks the chunks' sequence numbers. Otherwise a repetition would have written a file that only `restore` found damaged.

**Test.** `TestBackupReachesLeaderThatItCannotDial`, `TestBackupFailsIfRepeatedReadSkipsChunk`, and `TestBackupReachesCoordinatorThatItCannotDial` with real coordinators.

**Cost.** A follower forwards only to its leader. If the undialable coordinator loses the leadership during a backup, the command fails and must be repeated.
