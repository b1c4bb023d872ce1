# One dead gateway blocked a shard's confirmation for good

**Found by** a model tester of [the witnesses](removals-before-detection.md), on real processes. That fix caused it.

**How it showed.** One gateway of three was dead when the coordinators started. Another had no position, because it was just upgraded or had an empty disk. Absent names and hashes
and deletes by hash got 503 until the dead gateway returned or was removed.

**Cause.** The timeout for absent gateways started only once half of the gateways had reported a position. One that has none can never get an earlier one, so the wait had no end.

**Fix.** The timeout starts once half of the gateways have reported. If fewer than half had a position, the peers' positions must be checked too, even if a gateway kept running.

**Tests.** `TestSufficientWitnesses` and `TestGatewaysWithoutPositionsAwaitPeers` in `internal/shardleader`. The case of the first with empty disks had expected the endless wait.

**Cost.** A rollback that only the dead gateway knows of now goes unnoticed after 30 s in this case too, unless a peer reveals it.
