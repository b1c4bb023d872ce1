# Finding holders without the catalog

## Problem

With every coordinator down, each uncached read asked every online peer. An earlier run with 2,000 peers on 8 cores served 173 of 300 reads/s, with a p99 of 7.4 s. By computation, each home would receive 11 Mbit/s of
file IDs at the archive's load. A cached read also waited 60 ms for the leader, and took about 100 ms.

## Options

Only the last was built. The others' figures are computed for 200 million files, 30,000 peers and 256 gateways.

| Design | Cost | Why not |
| --- | --- | --- |
| Peers give filters to their home gateways | Released peers can only list files: 72 GB over the uplinks, twice, and again at each gateway's restart | A read would still ask every gateway. |
| Open a log store's snapshot as a replica when an outage begins | Minutes for a large shard | Most outages are shorter. |
| A complete table in every gateway | 4.4 GB each, and 256 feeds for each shard | Memory, and a cost that grows with gateways times shards |
| Hints of 8 bytes, from a fingerprint to a volume's holders | 100 MB for each shard | A hint proves nothing, so the entry gateway and the owner would each ask about 9 holders and fetch a chunk first: four more round trips of home links, and 128 KiB for each read. |
| **A lagging replica of 22 bytes a file, on three gateways for each shard** | 275 MB for each shard | Chosen |

## How it stays right

The resolver already had a rule for replicas: an answer counts if it reflects every delete that the gateway has applied. The index reports its count of deletes, and falls under that rule.

An index lags by up to 0.5 s, so with ordinary deletes it would nearly always be behind when an outage begins, and every read would search. A gateway therefore keeps the IDs of its last 1,024 deletes for each shard, and accepts an
older answer if none of the missing deletes names the file.

A deposed leader can list a volume as it was before a delete that the index has seen. Any page therefore lowers the index's count to its own, and only a complete series raises it.

The resolver's simulation runs two thirds of its seeds with an index whose source is stale a quarter of the time.

## Absent files

The index cannot prove absence: a partitioned gateway's is stale, and uploads may continue elsewhere. So promise 3 still needs the search of all peers, and one client that asks for absent hashes would keep it running at
20,000 calls a second. Those searches now run at 500 calls a second, and at least every 4 s. The cost falls on files from the last 0.5 s before the outage, whose first read can wait that long.
If the coordinators vanish silently, such a read also waits 2.5 s for them first, until the gateway has noticed the outage: 3.3 s in one run.

## Results

[The last section](#an-outage-of-30-s-with-2000-peers) has the comparison. Of the 8.3 to 8.8 calls for each read, 1 is the fetch, and the rest are the searches for the 1% of absent hashes.
With 12.5 million generated files in one table, the heap was 22.0 bytes a file and a lookup took 10 µs. The load took 17 s on a busy machine, including the generation of the pages. No real cluster has run an index of that size.

The script that reads cached photos at twice the uplinks' capacity had a median of 4 ms during the outage, and 3 ms before it.

## An outage of 30 s with 2,000 peers

Each row is three runs of real processes, alternating with the third release, with every body checked. None was wrong. The peers had no added delay, and the data was on a RAM disk.

| 2,000 peers, 4 gateways without caches, 300 reads/s of 20 kB | Misses | Calls to peers for each read | p50 | p99 |
| --- | --- | --- | --- | --- |
| Before the outage, both builds | 0 of 9,000 | 1 | 2 ms | 3 ms |
| The 30 s after all coordinators pause: third release | 0 of 27,000 | 243 to 246 | 80 to 83 ms | 500 to 513 ms |
| The same, this build | 0 of 27,000 | 8.3 to 8.8 | 2 ms | 5 ms |

That ran alone on 32 vCPUs. A further 1% of reads asked for absent hashes, and cause all but one of this build's calls.

```sh
go test ./internal/e2e/failover -run '^$' -bench Outage -benchtime 1x    # -outage-executable selects another build
```
