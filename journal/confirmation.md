# Confirming disks and deletes

**Problem.** Reads by hash need no quorum, so servers answered from whatever they had. A coordinator that had missed repairs named only old holders, and every
read got 503. A gateway with an old disk accepted a revoked token. A gateway that was cut off served a file after its delete had answered 204.

These choices (`08596ca`) were made by reasoning, not by measurement.

## Disks

| Option | Decision |
| --- | --- |
| Trust the disk until a coordinator answers | The first release; it gave the wrong answers above. |
| Require a quorum | A gateway that restarts during an outage would refuse credentials that its running neighbour can check. |
| A quorum, or a confirmed server whose directory is at least as new | Built. The quorum gets 1.5 s first, which outlasts an election. |

Public reads by hash need no credential and verify themselves, so they continue from the peers. A read that fails on a replica's location asks every online peer.

## Deletes

| Option | Decision |
| --- | --- |
| Wait for the gateways' leases | The first release. It empties caches, but a gateway without a lease still reads from the peers. |
| Stop serving without a lease | It breaks the promise of readability. |
| 204 only after every registered gateway has synced a tombstone; otherwise 202 | Built. The confirmation keeps no state, so a retry through any gateway gives the same guarantee. |

Costs: a sync on every gateway for each delete by hash, and a stopped gateway keeps deletes pending until it is removed. The log is bounded, so it guarantees only the
latest 131,072 tombstones.

Wrong at first: each shard kept its own tombstones beside the log. They were keyed by file, so a later upload had to clear them, and a restart lost them.
One log, keyed by generation, replaced them (`71cc3fe`).
