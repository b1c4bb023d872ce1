# A revoked credential still read and deleted

**Found by** a model tester of access control. The documents admitted the case without coordinators.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A gateway that had been paused committed deletes of a revoked token, and so did a put that began earlier. | A credential was checked once, against the gateway's own directory. | The read before each change returns the coordinator's directory version. The gateway waits for that version, and checks the credential again. | `TestPutThatBeganBeforeRevocationDoesNotCommit`, `TestCheckCredentialWaitsForReportedVersion` |
| A gateway with a stalled disk kept the token. | It applied a directory only after syncing it. | It waits for the disk for 1 s at most. | `TestStalledCacheWriteDelaysNoDirectory` |
| A gateway without coordinators kept the token, although another gateway knew better. | Only coordinators were watched. | While most are unreachable, it asks three gateways each second. | `TestNewerDirectoryComesFromGatewayWhileCoordinatorsAreDown` |
| `credentials revoke` exited with 0 in all these cases, and while a gateway was down. | It waited for nobody. | It waits for every registered gateway, and otherwise exits with 4 and names them. It can be repeated. | `TestRevocationIsPendingUntilEveryGatewayHasIt` |

**Cost.** A change gets 503 if its gateway stays behind the coordinator's directory for 3 s. `credentials revoke` fails while a registered gateway is down.

**What remains.** A gateway that the command names can serve reads and uploads by hash until it learns of the revocation. [Peers keep the revocations](gateway-restart-without-servers.md) for gateways whose disks lack them.
