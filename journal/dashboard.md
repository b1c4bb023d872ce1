# Where the dashboard aggregates

## Problem

Eight weeks of history for 30,000 peers is about 6.7 million changes, stored by time in the root group. The charts need it by
group and by peer. Coordinators also admit uploads, under the same roster lock that a report would take.

## Options

| Option | Assessment |
| --- | --- |
| Scan the history on a coordinator for each request | Not built. One heat map would decode all 54 MB of peer IDs. |
| Keep hourly cells on every coordinator | Not built. 30,000 peers × 1,344 hours × 2 bytes is 81 MB that is paid without a viewer. |
| Copy pages to the gateway and keep 4-byte transitions per peer | Chosen. It measured 44 and 53 MB in two runs, with the peer table; the history is freed when nobody looks. Coordinators copy 1 MiB pages without decoding, and lock the roster for 256 rows at a time. |

Repair counters over time could have been replicated in the root group. They are sampled by each gateway instead, which keeps
monitoring out of the replicated state. The cost is that a new gateway has no repair chart yet.

## Measurements

The machine was shared, with a load average near 100 on 32 vCPUs, so only alternating runs compare.

The first load did a map read and a map write per change, and read the peer's last transition to drop repeats. One map read to a
dense index, with the last presence in a compact array, gave these times for `BenchmarkLargeCluster/FirstView`:

| Version | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Map of slices | 2.92 s | 2.36 s | 3.01 s |
| Dense index | 1.24 s | 1.03 s | 1.31 s |

The two parts of that change were not timed separately. Pages are still fetched and decoded in turn; overlapping them was not tried.

Ten polling clients left the median upload unchanged, but raised the 99th percentile in all six pairs of runs, by 3 to 14 ms.
All processes shared 6 cores with other jobs, so the runs do not tell CPU contention from waiting for locks.

## Copying avoided

Counting every departed byte would overstate the saving, since a file with spare copies needs no replacement. The meter skips
files that keep `target` reachable copies. It remains an estimate: a real eager policy would have moved copies to other peers,
whose departures differ.

## The token

A cookie would be sent with requests that uploaded content causes, and session storage is open to any script of the origin. Both
would rely on every download being sandboxed. A module variable does not, at the cost of signing in after a reload.
[Operating](operating.md) later moved it to the history entry.

## Where reads are counted

Reads were first counted around the read by hash, so a failed lookup of a name or a credential was no read at all. On real processes, with two of three coordinators and one of three gateways
killed, clients saw 138 of 184 reads fail, and the page showed 46 reads and 0% missed. The total now equals the clients', and names the absent gateway.

| Option | Result |
| --- | --- |
| Count in each API's handler | Misses proxied reads on one gateway, and counts each attempt on the others |
| Derive the figures from the metrics of HTTP statuses | Their durations include the transfer to the client, and they have no length for the deadline |
| Observe the response outside the proxy | Chosen. No stage can bypass it. It costs a copy of the request; the effect on the peak rate was not measured. |

## Response times with 30,000 peers

Measured on 6 cores of a 32-vCPU AMD EPYC virtual machine that was heavily shared with other jobs. The cluster had one
coordinator, one gateway, two shards and 12 peer processes. Another 30,000 peers existed only as generated history: 8 weeks with
4 changes per peer and day. They held no files, so the figures leave out the pass over a large shard's volumes.

```sh
HOLDFAST_MEASURE=1 go test ./internal/e2e -run DashboardAtScale -v
```

| Request | First | Repeated | Response |
| --- | --- | --- | --- |
| Overview | 120 ms | 0.8 ms | 0.8 kB |
| Peers online, 8 weeks, loading the whole history | 1.9 s | 2.3 ms | 17 kB |
| Peers online, 7 days | 135 ms | 1.1 ms | 17 kB |
| Search, sorted, 10 rows | 155 ms | 15 ms | 2.6 kB |
| Heat map | 102 ms | 1.1 ms | 13 kB |

| Sequential 1 kB uploads, three alternating runs | Median | 99th percentile |
| --- | --- | --- |
| No viewer | 6.8 to 7.2 ms | 12 to 18 ms |
| 10 clients, each pausing 100 ms between dashboard requests | 6.3 to 7.5 ms | 20 to 24 ms |

After the first view, a gateway fetches only new history. The history and the peer table take about 50 MB at this size
(`go test ./internal/gateway/dashboard -run '^$' -bench . -v`). The history is freed after 10 minutes without a viewer.

| Request, on the same machine | Size | Time | Response |
| --- | --- | --- | --- |
| `reads` | 3 gateway processes | 2 ms | 1.7 kB |
| `reads` (`go test ./internal/gateway/dashboard -bench 256`) | 256 mock gateways, without a network | 14 ms | 76 kB |
| `risks` | 10,020 names, 6,700 files at risk | 19 ms | 255 kB |
