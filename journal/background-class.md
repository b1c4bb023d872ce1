# One class for background work

## Problem

On 200 million records, one `find --name` doubled the coordinators' CPU time, and 70 reads in 10,000 missed meanwhile, although a stalled host may have caused those. Each kind of bulk work had its own limit or none: one search for each shard,
16 exports for a backup, two scans for `fsck --names`, one index fill, and a fifth of a core for each shard's planning. A coordinator leads 14 shards or more, so any one of them could take all its cores.
Go runs a computing goroutine for 10 ms before it preempts it, so a lookup waited behind every one of them.

## Options

| Option | Result |
| --- | --- |
| Threads with a lower priority in the kernel | Not built. Such a thread still holds one of Go's processors and the catalog's locks, so the foreground would wait for it. |
| A semaphore around each call | Not built. A search's page takes 200 ms, so planning would wait seconds behind 14 of them. Handlers would also hold it during their Raft round trips. |
| Pacing by the lookups' latency | Not built. It needs tuning, and can starve a repair exactly when the servers are busiest. |
| **Few slots, slices of 1 ms, and fair queues by kind** | Built |

- **Slots.** There is one for every four cores. A task holds it only while it computes or reads the database, never across a call.
- **Behind the foreground.** A goroutine that a channel wakes runs next on its processor. So each turn starts with `runtime.Gosched`, which puts it behind all that are runnable. On saturated cores the class therefore gets less than its quarter, but never nothing.
- **By time, not by turns.** Planning's steps take 10 ms and more, so equal turns would give a search a tenth. Each kind has a virtual time, and planning has the weight of all others together. A last copy waits for one slice, with any number of searches and backups.
- **Expiry.** A turn that blocks loses its slot after 100 ms. That covers a stalled disk, and a task that waits for a lock which a yielded one holds.
- **Scans yield by themselves.** The iterator calls `Yield`, so no scan in the catalog has code for it. Pages that end after a wall time still do, and then just hold fewer records.

The first version took a new turn for each batch of 256 assessments. Between two of them the slot went to another kind, whatever the weights, so a slow disk under a snapshot could have added 100 ms to each batch. One turn now yields between them.

`CheckReferences`, `FindNames` and `ListDeadCopies` stay in the foreground, because deletes, completions of uploads and a gateway's start wait for them.

## Results

One real coordinator on two cores led 14 shards, with 2.4 million generated names and 200,000 volumes. Two real gateways, a mock of 30,000 peers, the commands and the load shared two other cores, and other jobs kept the machine's load above 100.
The load sent 2,000 checked batches of 8 lookups a second on a fixed schedule, and a latency starts at its scheduled time. Each phase took 12 s. The builds ran alternately, three times each, and no answer was wrong.

| Beside | Median in ms, `67e65ec4` | `15557ca0` | Slowest 1%, `67e65ec4` | `15557ca0` | Slowest, `67e65ec4` | `15557ca0` |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 0.7 to 1.0 | 0.8 to 1.3 | 6 to 8 | 7 to 13 | 17 to 24 | 22 to 27 |
| Scrapes, every 3 s | 0.9 to 1.2 | 0.7 to 1.0 | 89 to 262 | 8 to 11 | 158 to 364 | 21 to 40 |
| The dashboard, every 3 s | 0.9 to 1.2 | 0.8 to 0.9 | 141 to 260 | 7 to 15 | 205 to 333 | 13 to 55 |
| `find --name` | 4.9 to 8.7 | 1.2 to 1.4 | 41 to 79 | 11 to 14 | 95 to 140 | 23 to 30 |
| `fsck --names` | 6.0 to 6.4 | 1.2 to 1.5 | 29 to 42 | 12 to 16 | 50 to 80 | 27 to 41 |
| `backup` | 7.0 to 11.7 | 2.3 to 4.0 | 56 to 110 | 16 to 23 | 90 to 167 | 26 to 47 |
| A wiped gateway's log store and location index | 5.2 to 8.0 | 1.4 to 1.9 | 42 to 209 | 14 to 18 | 74 to 276 | 32 to 33 |
| Half of the peers leaving at once | 16.4 to 20.1 | 1.4 to 2.3 | 121 to 200 | 29 to 97 | 161 to 244 | 107 to 166 |

| The work's own duration | `67e65ec4` | `15557ca0` |
| --- | --- | --- |
| Search | 7.7 to 15.6 s | 5.6 to 10.3 s |
| `fsck --names` | 5.3 to 7.1 s | 5.8 to 6.9 s |
| Backup | 10.3 to 13.7 s | 9.4 to 17.5 s |
| Catch-up | 19 to 24 s | 18 to 29 s |

The scrape's and the dashboard's rows gain from the [usage totals](usage-totals.md), and the others from the class. With two cores, one slot is half of the machine, and the old build got little more than one core here. On four or more idle cores, expect a search or a backup to take up to four times as long as before.

One run of `holdfast-lab archive run --scale 0.005` on four cores, with 1 GiB for each server, checked whole reads. None of about 4,000 missed in each phase of 20 s: quiet, scrapes, the dashboard, searches and backups.
That is too few to show 1 in 10,000, and it does not show what the backup's pacing gains. After the mass loss, 43 of 7,898 missed. Reads then spent 92% of their time waiting for holders, and the coordinators used 0.2 cores.

## What stands in the way

- **Planning's tail** improved least. Its steps do not yield, and the mass departure also allocates and holds the peer table's lock. Those were not separated.
- **Inventories** after a mass return are calls to peers, up to 64 at once for each shard, and are outside the class.
- **Gateways have no such class.** On a thirtieth of the archive, with all roles on five busy cores, a backup through a gateway ran at 60 MB/s and 19 reads in 10,000 missed; a search cost 3.5. Such a backup now slows to 16 MiB/s while requests wait at that gateway. The class cannot see other processes, so six coordinators that share cores still get a slot each.
- The class bounds the background's disk reads only by its slots. All these runs had their tables in the page cache.
