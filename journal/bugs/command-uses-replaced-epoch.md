# Operators' commands used a disk from before a restore

**Found by** a model tester of [the epochs' order](removals-before-detection.md).

**How it showed.** A sole coordinator started on its disk from before a restore. Gateways refused it, but `credentials list` answered from it, and other commands changed it.

**Cause.** A command keeps no state, so it knew no epoch but the coordinator's.

**Fix.** Before it uses a directory, a command asks that directory's gateways for theirs, and exits with 4 if one has a later epoch. Before a change or a current answer, it also asks those of the leader's directory:
in a repeated run of the test the command succeeded once, probably because the coordinator had not yet replayed the gateway's registration.

**Test.** `TestOperatorCommandRefusesDiskFromBeforeRestore` in `internal/e2e/rollback`, and `TestUpdateAsksGatewaysOfLeadersDirectory` in `internal/operator`.

**Cost.** A gateway that is silent delays each command by 1 s, and a change makes one more call to the root group. If no gateway that followed the restore answers, nothing that the command can reach knows of it.
