# Three faults of the restore procedure

**Found by** a model tester of the operator's tools. The tests are in `internal/e2e/recovery`, except the last.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Copies that `settings raise` had added were removed for good. | The restored limit was the backup's, and `restore` refused a higher one. | `restore` takes the highest `target`, `spare` and `floor` of the backup, its flags and the running gateways. | `TestRestoreKeepsRaisedSettings` |
| `revoke peer ID` could not be repeated for a peer that joined after the backup. | The command accepted only peers on the roster. | With `--confirm` it accepts any ID. | `TestUnknownPeerIDCanBeRevoked` |
| A restore onto older coordinators succeeded, and they exited at the first upgrade of one. | `restore` gave them its own catalog version without asking. | It refuses them before it changes anything. | `TestRestoreRefusesOlderCoordinator` in `internal/operator` |

**Cost.** Going back to an earlier release takes that release's `restore`. If no gateway survives, the operator must pass the raised settings.
