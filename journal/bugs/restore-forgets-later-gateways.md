# A restore forgot the gateways that registered after the backup

**Found by** a model tester that read the code.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Such a gateway that was down or cut off was missing from the restored directory, so deletes and revocations did not await it. | `restore` asked the gateways for their directories, but kept the backup's list. | It adds the gateways of each directory that is later than the backup's. | `TestRestoreKeepsGatewayThatRegisteredAfterBackup` in `internal/e2e/servers` |
| Until it registered again, such a gateway sent its peers a list without itself. A peer that stopped then could store only gateways that no longer exist. | The list was the directory's. | A gateway always includes itself. | `TestPeersKeepGatewayThatRestoredDirectoryLacks` in `internal/hub` |

**Limit.** `restore` finds gateways through those of the backup. If none of them answers, a later one is awaited only once it has registered again.

**Cost.** A gateway that was lost together with the coordinators needs `gateways remove`, whenever it registered.
