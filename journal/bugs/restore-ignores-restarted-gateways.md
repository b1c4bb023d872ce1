# `restore` ignored gateways that had restarted

**Found by** a model tester of the operator's tools.

**How it showed.** `target` was raised after the backup, and the gateways restarted while the coordinators were lost. `restore` returned to the backup's settings, and `recover` then removed half of each file's copies.

**Cause.** `restore` asked only for confirmed directories, which a gateway that started without a quorum does not have. It also asked only the backup's gateways.

**Fix.** It takes any stored directory, because all that it uses only rises, and also asks the gateways that the answers name.

**Test.** `TestRestoreTakesSettingsOfRestartedGateway` in `internal/e2e/rollback`.
