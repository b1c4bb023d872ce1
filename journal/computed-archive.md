# An archive that is computed, not stored

## Problem

No run had had the archive's data. The largest had 200 million records whose holders never connected, and 490,000 readable files. So caches, indexes and lookups were warm, a peer had about 100 copies instead of 60,000, and no inventory, audit or repair ran at the true density.
A model's study of `67e65ec4` ran 1.2 million volumes against 30,000 mock peers with random placement and no bytes, and recommended a file system that computes packs.

## Arithmetic

A test machine has 4 GiB for each core and 32 GiB of disk. The peers get 16 machines of 4 cores. The archive has 200 million files in 1.2 million volumes, and 1.7 billion copies.

| Design | For each of the 16 machines | Result |
| --- | --- | --- |
| Upload files of a mean 8 KiB | 860 GB of disk; 14 hours at the measured 3,950 uploads a second | No |
| Upload files of 16 bytes | A pack takes 192 bytes a copy with its index copy: 20 GB. Still 14 hours. | No, and no read would use an uplink. |
| A `pack.FileSystem` that computes packs, below the real store | The store keeps 64 bytes for each copy: 6.7 GB, and half as much again for the collector. Each start of a peer computes 56,000 IDs. Its scrubber would compute 4 MiB/s, 5 GB/s for the machine. A compaction or a repair writes real bytes: 73 GB after the loss of 30% of the peers. | No. It would also depend on the pack format. |
| **A store above the packs, which keeps sets of generations** | 120 bytes for each of 630,000 placements: 76 MB. One table of 8 bytes a file, 1.6 GB, in a file that the machine's processes share. A repair adds 120 bytes. | Chosen |

The cost of that choice is that the pack store's own behaviour at this density, such as its start, scrubbing and compaction, is not part of these runs. It has its own benchmarks.

**File IDs.** An ID is an HMAC of the content's SHA-256, and selects the shard, so every machine needs the hashes of all files. Hashing 200 million files of 8 KiB is 1.6 TB, or about 30 core-minutes on each of 34 machines. A catalog's fill needs each hash four times.
So a file is one of 16,384 templates and a trailer of 16 bytes with its number. The hash continues from the template's saved state, for one or two blocks. The gateways still hash and decrypt every byte, and each file has its own key, so no ciphertext is shared.
The generator's check would overlook a range from another file of the same template, which is 1 in 16,384, but never a whole wrong file.

**From an ID to a number.** A peer is asked for a volume and an ID. The table lists each volume's files with their numbers and 4 bytes of their IDs, so a read is one `pread` of 1.3 kB, and then the computation of the whole ID. A table of whole IDs would take 7.2 GB.

**Placement.** The real `policy.Planner` of each shard places the volumes at the archive's rate, which takes 14 days of the trace, and repairs them once an hour. It runs once, and its result is a file, since floating-point decisions need not be equal on different processors.
The lab's simulator was not reused, because it returns statistics and no holders.

**The refusal of a replay.** Coordinators refuse a replay's clock and history once a shard has files, and the earlier run had patched that out. Now the fill writes both into the root group before any coordinator runs. The product is unchanged, except that a program which embeds a peer may wrap its store.

[The lab's README](../internal/lab/archiverun/README.md#what-is-real) lists what is real and what is substituted.

## What generating costs

One run each, on a machine with 32 AMD EPYC cores that other work kept at a load average of 120 to 200. So the CPU times count, and the wall times are upper bounds.

| Step, for the whole archive | CPU time | Wall time | Peak memory | Disk |
| --- | --- | --- | --- | --- |
| The plan: 1.2 million volumes on 31,627 present and former members, with 8.39 copies each | 517 s | 409 s on 8 threads | 1.1 GiB | 50 MB |
| A peer machine's table of 200 million files | 133 s | 53 s on 4 threads | 1.5 GiB | 1.6 GB |
| One of 18 coordinators' fills | 660 s | 486 s on 4 threads | 10.4 GiB | 16 GB |

The median peer has 90 volumes and the fullest 1,996, which is 330,000 copies. The arithmetic had assumed 9 copies; two weeks of repair give 8.4.

## Where the time goes, on a thirtieth

6.7 million files in 40,002 volumes and 3 shards, 1,000 members, 3 coordinators and 4 gateways of 1.1 GiB each, and 1,333 reads a second. All ran on **5 cores, which other work shared at a low priority**. The machine's load average was 100 to 160 in the first run, and 170 to 220 in the second.
The first was `holdfast-lab archive run` on `0bd1a102`. The second ran the same steps on `de605322`, with the gateways' directories on a RAM disk. No answer and no repaired byte was wrong, and the audits read all of 11,295 and 11,175 files.

| Step | It took, in each run | The limit | Why the last was last |
| --- | --- | --- | --- |
| Three fills, one after another | 124 and 170 s | About 60 s: an estimated 100 CPU seconds each, on 5 cores | Three shards use three cores. The last fill shares them with the first two coordinators' snapshots. |
| From the last fill until the cluster is ready | 32 and about 15 s | 0, since two replicas suffice | The log stores' 15 GB |

| Phase, in order | Peers online | Repair, MB/s | Misses in 10,000: first run, second | A read, ms: median, slowest 1% | Its last read ended, s later | A read's time |
| --- | --- | --- | --- | --- | --- | --- |
| Cold caches, 20 s | 682 | 0.1 | **0, 0** | 91, 1,356 | 22 | Holders 64%, owner gateway 24%, lookups 12% |
| Quiet, 40 s | 692 | 1.4 | **0, 0** | 72, 1,589 | 10 | 86, 12, 2% |
| Scrapes, 40 s | 692 | 2.7 | **0, 0.2** | 60, 1,581 | 16 | 90, 8, 1% |
| Dashboard, 30 s | 658 | 2.7 | **0, 0** | 76, 1,705 | 12 | 88, 11, 2% |
| Search, 30 s | 604 | 3.8 | **3.5, 0.5** | 85, 2,036 | 16 | 90, 9, 1% |
| Backup, 30 s | 535 | 3.1 | **19, 140** | 125, 4,731 | 122 | 88, 10, 2% |
| 30% of the peers are lost, 30 s | 365 | 3.2 | **5,593, 6,407** | 2,812, 29,131 | 84 | 77, 11, 8%; admission 3% |
| Their repair, 40 s | 268 | 17 | **8,564, 8,843** | 5,546, 32,145 | 53 | 41, 12, 47% |
| The same with all background work, 40 s | 35 | 13 | **9,267, 9,186** | 5,734, 30,753 | Cut off | 58, 12, 24%; admission 5% |

The other columns are the second run's. The limit is a round trip of 40 ms plus 70 ms for a median file on a mean uplink, and no miss apart from the files without an online holder: 0 to 0.3 in 10,000 before the loss, and 43 after it. The slowest reads are the largest files.
The machine never stalled for 100 ms. Of the backup phase's 556 misses, 535 were scheduled in its last 3 s and ran into the loss; its first 27 s missed 5.9 in 10,000. The default phases now have a quiet one there.

| Second run | Cores in the quiet phase | CPU time for each read | With the search | With the backup | After the loss | Resident, at most |
| --- | --- | --- | --- | --- | --- | --- |
| Coordinators | 0.5 | 381 µs | 1.4 cores | 0.9 | 0.9 | 1,016 MiB |
| Gateways | 1.7 | 1,253 µs | 1.8 | 2.1 | 2.3 | 850 MiB |
| Peers | 0.8 | 633 µs | 0.8 | 0.7 | 1.0 | 1,268 MiB in all |

The five cores were 75% computing, 23% in the kernel, 0% waiting for the disk and 2% idle in the quiet phase, and had no idle time after the loss. Loopback carried 39 MB/s, and 187 with the backup. The gateways' time includes repair, and their fixed costs at 333 reads a second each.

- Neither the search nor the backup finished in 30 s. The backup is not paced in bytes: one gateway passed 73 MB/s, and 160 on idle cores.
- **After the loss, this run measures five saturated cores.** But it shows an amplification: links to peers timed out while repair went on, so the online peers fell to a tenth, and all uploads were refused. The cluster recovered once the load had ended.
- An hour of churn passes in a minute while a transfer takes its true time, so an ordinary evening starts 60 times the true number of repairs a second.

### A mass repair makes reads miss

These runs have a hundredth of the archive, on `df730ee4` unless noted, and used half of the cores. Each ran once.

| Run | Misses in 10,000, from 30 to 60 s after the loss |
| --- | --- |
| Default; repair copies 1 MB/s, beside about 2.5 MB/s of reads from peers | 2,374. Most are refused because the holders' queues are too long. 22 in 10,000 files have no online holder. |
| The same on `18f8394e`, and with files of a mean 64 KiB | 2,589 and 1,910 |
| **Without repair** (`floor` 1) | **11**, nearly all of files without an online holder |
| No loss, but 1.6 times the reads, which is the same share of the uplinks | 22 |
| Without the link's reserved share for last copies, on `de605322` | 2,887. This shows nothing, since the gateway then divides the time in the same ratio. |
| **With last copies read in the background,** in a patched `de605322` | **13**, while repair copies 0.7 MB/s |

The first guess was that tiny files cause it, because they cannot be fetched from several holders at once. The second was that the remaining uplinks do not suffice. The runs refute both.
The cause is that last copies get four fifths of their source's uplink, which in such a loss delays the reads of all its other files. What the background order costs the last copies themselves was not measured.

### What no design can avoid

These figures are computed from the whole archive's plan, with equal demand for each volume and perfect balancing over its online holders. They assume that the caches of eight gateways serve 46% of the reads, which is the Zipf share of the files that fit.

| | Peers online | Share of their uplinks that reads need | Files without an online holder, in 10,000 |
| --- | --- | --- | --- |
| 40,000 reads a second, at 20:30 and 23:00 | 20,428 and 15,470 | 22 and 29% | 0 and 0.2 |
| After the loss of 30%, at 20:30 and 23:30 | 14,330 and 10,491 | 31 and 43% | **32 and 50** |
| 120,000 reads a second, at 20:30 and 23:00 | 20,428 and 15,470 | **65 and 87%** | 0 and 0.2 |

So 1 miss in 10,000 cannot hold through a sudden loss of 30%, whatever repair does; the measure there is the excess over the last column. And three times the load needs larger caches, not only more gateways.

## What the rehearsals found

| Fault of the lab | Found by |
| --- | --- |
| The whole plan had 4 shards, from the settings of a local cluster. | The first plan at full size |
| Two of 16 peer machines read the directory from a lagging coordinator, found no gateway, and ended. They now take the plan's gateways. | 90 network namespaces; 13 had passed. |
| One log store would have needed 26 GB, twice the mean. The plan now predicts that, and another port gives 18 GB. | The estimate |
| A swarm's low CPU priority starved the peers first, so a search seemed to make 17% of the reads late. These runs keep the normal priority. | The threads' wait for a core, in the report |
| The end-to-end test expected results within fixed phases, and failed on a starved machine. It now repeats a phase until they occur. | Running it at the lowest priority, at a load average of 290 |

The rehearsal with 90 namespaces had the run's machines, sites and 84 shards, but 800,000 files and 2,000 members. One coordinator has also loaded the history of 30,000 members, with one machine's 1,977 peers. Nothing has yet run with all of them online.

## The first whole run, which has not been made

**Question.** On 200 million readable files and 30,000 peers, do 40,000 reads and 167 uploads a second miss at most 1 in 10,000 beside each kind of background work, and where does their time go? After the loss of 30% of the peers, how far above the unreachable share are the misses when the servers have cores to spare?
One machine cannot answer that. The catalog and its log take 730 GB, a thirtieth saturates five cores, and it has neither 84 shards' fan-out nor a gateway's links to 20,000 peers.

**The smallest cluster** has 90 machines and 300 cores, for about 25 minutes.

| Machines | Why no fewer |
| --- | --- |
| 18 coordinators of 4 cores | Each has 16 GB of replicas, and its fill needs 10.4 GiB of memory. |
| 36 log stores of 1 core | The fullest has 18 GB. |
| 12 gateways of 8 cores | A test machine's network carried at most 6,200 reads a second with warmer caches, so these are at least 54% busy. |
| 16 for the peers, of 4 cores | A read costs the peers 630 µs, which is 25 cores before the network's share. |
| 8 generators of 4 cores | Each takes 5,000 reads a second through its network. |

```sh
make build && tools/full-size/write-plan plan machine     # before borrowing; choose --base-port by the fullest disk
tools/full-size/run-machine serve                         # everywhere, with the variables of its README
tools/full-size/run-machine wait                          # on one machine; about 7 minutes
tools/full-size/run-machine measure --name evening --start-time $START \
  --phases cold=40s,quiet=60s,scrape=40s,dashboard=30s,search=30s,backup=30s,scrape+dashboard+search+backup=40s
tools/full-size/run-machine measure --name loss --start-time $START --audited-files 200000 \
  --phases quiet=15s,loss=60s,scrape+dashboard+search+backup=45s
bin/holdfast-lab archive report results
```

Three times the load is a second run, with `GATEWAYS=12 GENERATORS=24`, `--gateway-disk-cache-bytes 89MiB`, which is each gateway's default, and `--read-factor 3 --upload-factor 6`.
