# A rolling restart of the gateways in a catalog outage ends all reads (open: no safe fix)

**Found by** a model tester. With the coordinator down, both gateways were stopped and started in turn. Reads by hash then got 503, although all holders were online.

**Cause.** Only the root group confirms a gateway. The first to restart passes reads to the other, and answers `/healthz` with 503. Once the other restarts too, none is confirmed.

## The attempt

The strongest design was a handover. A gateway that cannot reach the root group at its stop proposes no stop record, so its address stays awaited. It leaves its directory and tombstones with a confirmed
gateway, which returns them once, to the next process at that address. That process is then the old one after a pause: it has every delete and revocation that the address ever confirmed, and later ones await it.
Unlike a copy of the other gateway's state, this also covers a delete that only the stopping gateway had confirmed.

The argument needs the address to stay awaited. It does not, so the design was not built.

## Why no design is safe

Three promises are involved:

1. After a delete by hash has answered 204, or a revocation has completed, no gateway serves the file or accepts the token. That includes a gateway which starts later.
2. `gateways remove --confirm-stopped` needs only a true statement that this gateway's process has ended. Deletes and revocations then complete without it.
3. No wrong answer depends on a timeout, because a host can pause with its clocks.

Take gateways A and B, and three runs:

| Run | A and B | The coordinators, their log stores and a gateway C |
| --- | --- | --- |
| Outage | Restart in turn | Are down |
| Two losses | A stops for good. B is cut off, and later stops for good. | Remove each after its stop. Then a file is deleted, and a token revoked. |
| Partition | Restart in turn, cut off | Remove each while it is stopped. Then the same delete and revocation. |

The coordinators' side receives the same messages in the last two runs, and every statement of the operator is true. So by promise 2 the delete and the revocation complete in both.
A and B receive the same messages in the first and the last run, from peers that are cut off with them. So if they serve after the outage's restart, they serve the deleted file to the revoked token after the partition's.

`TestRollingRestartBehindPartitionServesNoDeletedFileAndNoRevokedToken` makes the last run with real processes. Today both gateways answer 503. With `--trust-disk`, which stands for any design that serves there, one gives both wrong answers.

| Way out | Why not |
| --- | --- |
| A handover expires, and a removal waits for that | It breaks promise 3. The operator's statement would also have to stay true while the command waits. |
| A removal needs an answer of every other gateway, or one statement that all silent ones are stopped together | It breaks promise 2: the manual's removal of two dead gateways, one after the other, would be refused. A process that starts on an empty disk at the address, registers and records a stop would need the same rule. |
| The confirming gateway withholds its own confirmations for the other | In the last run it is stopped and removed too. |

**What remains.** The bug stays a known issue, with its script. A restart that waits for `/healthz`, as the manual says, stops before the last confirmed gateway.
