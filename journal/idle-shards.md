# Idle shards, and their default number

## Problem

Shards cannot be added, and one holds about 12 million named files. The default of 4 therefore ended an archive at 50 million files. A default of 84 holds a billion, but every
archive then pays for 85 Raft groups from its first day. [Leases](leases.md) were the largest part of that; this entry has the rest.

The figures are from `holdfast-lab control-plane` with three coordinators. Unless a row says otherwise, they are single runs on 20 shared cores with a load average of 40 to 160, where equal runs differ by half.

## Wakeups

An idle coordinator does almost no work. It pays for waking up: 47% of its profile was Go's scheduler.

| Step; 84 shards, 3 gateways, idle | Cores | Writes a second |
| --- | --- | --- |
| Shared lease polls; a steady replica runs its four ticks in one wakeup; a log store confirms all groups in one call, which also replaces its probes | 0.67 | 2,600 |
| Heartbeats wait 5 ms for each other; no timer in Pebble's compaction scheduler; periodic work shares ticks | 0.37 | 700 |

The changes of each row were not measured apart. The Pebble timer was a surprise: each database ticks every 100 ms at its own phase, so 85 of them wake a sleeping process 850 times a second, while the replicas' own timers share ten wakeups.

**Not built: groups without heartbeats.** A follower could rely on its leader's host, as in CockroachDB. About half of what remains is heartbeats, so that would save 0.05 cores for each coordinator. But a heartbeat also carries storage
faults, the reachability of stores and incarnations, and each would need its own path. Slower heartbeats were rejected too, because they shorten the pause that a leader survives.

## Maintenance

Each leader visited every volume with work every 50 ms, and described all candidates for repair even while no transfer could start. A volume is now visited after an event: its assessment, the end of its task, or room under a limit
that refused one. Whatever only needs time to pass is found by a rotation, whose interval for a volume is a quarter of the time since its last event, and at most 30 s. So no list of timers has to be complete.

| One coordinator, 16 shards, 300,000 generated volumes, 10,000 mock peers; the 15 s after a third has left, with 5,900 open repairs | Cores |
| --- | --- |
| Before | 0.91 |
| Events, and a fixed rotation of 64 volumes for each tick | 0.36 |
| A rotation that slows down | 0.20 |

The same coordinator used 0.17 cores when idle before, and 0.04 afterwards; part of that is the smaller table of peers, which changed at the same time.

## What 84 shards cost a small archive

| Measure | Result |
| --- | --- |
| Repair, in the simulator with 999 members and 21 days | 7.8% of the bytes a day against 8.0% with 4 shards; expected loss 58 against 56 ppm. One peer ended over its quota, and none with 4. |
| A listing with a delimiter | Each shard returned a whole page, so 84,000 rows for 1,000 keys. Each now returns its share, and a second round follows the first one's yield: under 3,000 rows. A page of directories that are in every shard still reads them all. |
| A listing of 1,000 keys | About 30 ms of the coordinators' CPU with 3 gateways, and 60 ms with 256, where each shard has other log stores. An earlier release needed 10 to 24 ms with 16 shards. |
| Batching a listing's calls by coordinator | Not built. Each shard must confirm its leadership either way. |
| 10,000 named uploads of 1 kB from 128 clients; 24 peers, 2 gateways; three alternating runs | **7.4, 8.6 and 6.0 ms of the coordinators' CPU each, against 2.3, 2.3 and 2.7 with 4 shards**, because fewer share a Raft entry. The rates were 240, 146 and 635 a second against 913, 479 and 522, and followed the machine's load. |
| `cluster up` with three coordinators | Ready after 2.2 to 3.2 s, against 1.3 to 1.8 s |

The archive's 167 uploads a second so need about one core more. That is a price that hardware can pay, and a full shard is not. Splitting shards online would avoid it.

`cluster up` and the tests keep 4 shards and fewer, because a local cluster cannot become an archive.

## The cost of an entry

A named upload takes three Raft entries, and with 84 shards it shares few of them. Each entry costs two calls to followers, their two answers, three calls to stores, and a log write on each replica.

| Change | What it removes |
| --- | --- |
| No append only announces a commit. | A call to each follower for each entry. The follower could not apply the entry before the next heartbeat anyway. |
| Reports of stored copies and confirmed removals wait for the next command or heartbeat. | Up to two entries for each upload, and up to seven for each delete |
| The stores' senders share the latest commit, and report an answer once. | Up to six turns of the Raft loop for each entry |

The changes were not timed apart. Together, with 128 clients, three gateways and all processes on four cores, in three alternating runs:

| Coordinators' CPU for each upload, ms | Before | After |
| --- | --- | --- |
| 84 shards | 3.84, 3.64, 3.41 | 3.21, 3.27, 2.74 |
| 4 shards | 1.68, 1.88, 1.66 | 1.49, 1.78, 1.65 |

So 84 shards still cost about 1.9 times as much as 4, against 2.1 before. Other cores of that machine were busy, and an idle one was not measured. What remains is spread thinly: with 84 shards, applying takes about a third, and no other part over an eighth.
