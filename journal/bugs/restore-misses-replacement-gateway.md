# A restore registers a removed gateway again although its replacement runs

**Found by** a model tester of the operator's tools. It is open.

**Symptom.** After a backup, a second gateway was started, and the first was stopped and removed. `restore` registered the first again, so deletes by hash answered 202
until `gateways remove` was repeated. Revocations and raised settings survived.

**Cause.** `restore` asks only the backup's gateways and those that they name, so it does not know the replacement's address. That gateway's later merge only adds gateways.

**Attempts.**

1. `mergeLostGateways` removed the backup's gateways that a later directory of the backup's epoch lacks. The root group kept both, because the gateway sends it the merged directory, which is of the new epoch.
2. It also applied such removals between directories of the new epoch. That ended the symptom. But the merge can come at any time, and cannot tell a gateway that is gone from
   one that has since run under its restored registration. Deletes would stop awaiting that gateway without the operator's knowledge, and it could serve deleted files while it is cut off.
   A unit test showed the removal; the read was not reproduced. A wrong answer is worse than status 202, so the change was not kept.

**Test.** `TestRestoreBesideReplacementGatewayKeepsRemoval` in `internal/e2e/revocations`, which is expected to fail.
