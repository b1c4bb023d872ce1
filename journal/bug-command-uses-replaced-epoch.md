# Operators' commands used a disk from before a restore

**Found by** a model tester of [the epochs' order](bug-removals-before-detection.md).

**How it showed.** A sole coordinator started on its disk from before a restore. Gateways refused it, but `credentials list` answered from it, and other commands changed it.

**Cause.** A command keeps no state, so it knew no epoch but the coordinator's.

**Fix.** Before it uses a directory, a command asks that directory's gateways for theirs, and exits with 4 if one has a later epoch.

**Test.** `TestOperatorCommandRefusesDiskFromBeforeRestore` in `internal/e2e/rollback`.

**Cost.** A gateway that is silent delays each command by 1 s. If no gateway that followed the restore answers, nothing that the command can reach knows of it.
