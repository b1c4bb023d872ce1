# Swarms, and the walls that they found

**Problem.** Only the first release had run 30,000 peers, on many machines. One machine runs out of process IDs at 3,000 peer processes, so every later change was tested on a few dozen.
[The last section](#commands-and-final-results) has the commands and the final figures.

## The swarm

`localcluster` takes a function that starts a peer, and `lab/swarm` implements it with host processes. So the replay, load, checks and faults are the benchmark's own.

| Silent departure of a peer in a shared process | Verdict |
| --- | --- |
| Wrap its connections in a gate | The link package would no longer see a `*net.TCPConn`, and would take other code paths than a real peer. |
| Drop its packets with nftables | Needs root. |
| Move its sockets to other descriptors, and give it `/dev/null` (chosen) | The kernel keeps acknowledging and sends no FIN, as after `SIGSTOP`. The connections cannot resume. |

Most of the time went to faults of the test bed, each of which looked like a wall of the product.

| Symptom | Cause | Change |
| --- | --- | --- |
| 7,000 peers took 5 minutes to start. | Consecutive peers went to one host, which has one thread. | Hosts take peers in turn. 20,800 then start and enrol in about 15 s. |
| 102,000 peers were not online after 6 minutes. | In a profile of 20,000, a busy CPU made loopback look like a modem, and each new peer measured its uplink with 200 wake-ups a second. | A swarm's peers do not measure. The limit on substitutes came at the same time; with both, the start took about 80 s. |
| When a third returned, peers used 29 to 34 cores, gateways 4 and coordinators none. | 580 hosts and 27 servers shared the cores by thread. | Hosts have a niceness of 15, and 1,000 peers each. |
| The run ended at the fault with "too many open files". | The generator kept the idle connections of a burst. | A bound on those |
| No report came for minutes. | Probably reads of the largest files, whose deadlines are up to 6 minutes | `--drain` |

One fault was found late. `--gateway-cache-bytes` limits only the memory cache, and the 16 GiB disk cache holds every scaled file. The counters showed it only in the last run:
71,000 fetches for 2.9 million reads, where a 20% cache should give about 900,000. `--no-disk-cache` was added for that, and the evening was [repeated](#on-several-machines).

## The evening

30,000 members, 8 gateways and 40,000 reads a second on 32 vCPUs. Each row is one run, and the rows differ in more than the build. Cells are misses in each 10 s, of about 400,000 reads.

| Build and setup | Before the fault | At the fault | Afterwards |
| --- | --- | --- | --- |
| Before any change; 3 coordinators; cold caches. The host withheld half a core. | 222,343; 139,119; 94,670 | The lab could not find the leader. | |
| Small calls relayed, searches paced, rows shared | 29,625; 0; 0 | 20,834 | 0 |
| Also substitutes limited; warm caches | 0; 0; 0 | 29,242, and the lab ran out of descriptors | |
| Final; 6 coordinators. The host withheld a core, and the preload took twice as long. | 93,879 to 108,049 | 153,912 to 161,008 | 51,245 to 120,674 |
| Final; 6 coordinators, half of the files, 40 ms of delay | 0; 0 | 5,791 | 0 |

The three changes of the second row were not measured separately. The machine is 85 to 95% busy before the fault, so the misses at the fault are probably those of a few seconds of CPU overload:
5,000 peers dial again, and each new leader asks 20,000 peers for an inventory. The delay paces those inventories, as a real network would. This attribution was not confirmed by a profile.

### Data links

A gateway with 20,000 descriptors kept 10,000 data links for 20,000 online peers, and every read without a link asked for one. Replacing a link then gains nothing, because the peers are used about evenly,
and a dial costs the gateways about ten relayed small calls (estimated from a handshake's 0.5 ms).

| Option | Verdict |
| --- | --- |
| Dial at the 16th small call (chosen) | Dials then cost at most as much as the relaying did. A large call still dials at once. |
| Raise the limit from 20,000 to 100,000 (chosen, not measured) | At 31 KiB each, 67,000 online peers take 2 GB, and only on a gateway that uses them all within 280 s. Home links now count against the descriptors first. |
| Fetch through a subset of gateways for each peer | Not built. Relaying a holder's share of a photo costs about as much as the handshake, by computation, and every time. |
| TLS resumption | Not built; see [gateway-topology.md](gateway-topology.md). |

A peer's limit of 256 links stays, for the household's router.

### Searches

When all holders of a file fail, a gateway asks every online peer, for the sake of a copy that the leader has yet to read back. Each gateway allowed itself 20,000 such calls a second,
so 256 could send each peer 256 a second. In profiles of overloaded runs, searches and the route probes that they cause took about a fifth of the gateways' CPU time.

With a current catalog, all gateways together now send 5,000 a second. The price: in a large cluster, a read can get 503 between a forgotten holder's return and its inventory, if its gateway has just searched for another file.
Searches without a current catalog are not paced, and still amplify an overload in which lookups time out. The better design has each home gateway batch all searches of its own peers, so that a peer's load does not depend on the number of gateways. It was not built.

## Reconnection

A peer walked its whole ranking of gateways until two answered, and went on to the next pair after 1 s. So with slow gateways it had ten handshakes open, and with all gateways down it dialed each of them in every backoff:
68 connection attempts a second from every home with 256 gateways. This was found by reading, after 256 gateways with 10,000 peers had not recovered from a restart in 85 s.

| Limit on substitutes | 34,000 of 102,000 peers return at once |
| --- | --- |
| Two in each heartbeat interval | Collapse, with 430,000 connections. A silent network let six dials accumulate, and all became handshakes. |
| Also two pending at a time, and the hosts' lower priority | All online within 40 s, with at most 212,000 connections |

The price is a slower search for a gateway that answers: 2.5 s for each further one that refuses, and 5 s for each that is silent.

**The restart of all gateways under 102,000 peers still collapsed.** After 60 s, 11,000 were online, with 248,000 connections, 17 cores in the gateways and 12 in the peers. The roofline is about 200,000 handshakes of 1.2 ms, or 8 s of the machine.
The guess, which was [mostly wrong](#the-restart-of-all-gateways), was that a host serves its 700 peers' handshakes side by side, so that all exceed the 10 s timeout together and start again. Real peers have their own CPUs, but a gateway has the same weakness: it interleaves 2,048 handshakes,
and a peer's retry rate does not fall while they time out. Next: a backoff that grows after timeouts, no substitute while a home gateway has accepted the TCP connection, and a gateway that finishes a few handshakes before it begins more.

## One table of peers for each coordinator

`BenchmarkPeersOfALeader`, with 100,000 mock peers on a busy machine, two runs of each build.

| For each peer and shard | Before | After | Change |
| --- | --- | --- | --- |
| Heap | 323 B | 116 B | Leaders share the roster's immutable rows. Task slots exist only while they are needed. |
| Idle CPU, each second | 372 to 404 ns | 32 to 69 ns | Six scans of all peers became windows of 256 to 333, and a set of the releasing peers. |
| One status request, for all peers | 9.4 to 9.7 ms | 5 to 6 µs | The roster keeps the totals. Every gateway's `/metrics` asks every shard. |
| First inventory | 53 to 61 µs | 48 to 50 µs | |

Wrong guess: that the state for each pair could go altogether. At a billion files a peer holds about five volumes of every shard, so each leader needs a list for nearly every peer.
One inventory for all shards of a coordinator was not built: it would save a factor of about five, and needs the leaders to take their snapshots together.

An idle peer's heartbeats cost it and its gateways about 60 µs a second each, so 100,000 peers take 12 cores before any request.

## Commands and final results

Coordinators and gateways ran as real processes on one 32-vCPU AMD EPYC machine with 128 GiB. The peers were real too, but [hundreds shared each process](../internal/lab/README.md#swarms).
All data was on a RAM disk, so a sync was free. Files had a mean of 4 KiB, and uplinks and deadlines were scaled alike, by 1/366. Every body was checked. No run of this size included the final audit.

```sh
B="holdfast-lab benchmark --directory /dev/shm/run --shards 16 --heartbeat-interval 5s --mean-file-size 4096 --size-scale 0.00273 --uplink-scale 0.00273
   --name-share 0.5 --max-in-flight 15000 --bulk-concurrency 1024 --drain 10s --disk-scans 0 --skip-audit"
$B --peers 30000 --peers-per-process 500 --gateways 8 --coordinators 6 --peer-delay 40ms --files 100000 --gateway-cache-bytes 16MiB --cache-warmup 10s \
   --read-rate 40000 --upload-rate 167 --delete-rate 10 --warmup-days 7.875 --hours 3 --time-scale 150 --faults none,kill-servers,none
$B --peers 145000 --peers-per-process 1000 --gateways 24 --coordinators 3 --files 30000 --read-rate 1000 --upload-rate 10 \
   --warmup-days 1.875 --hours 0.04 --time-scale 1 --faults pause-peers,restart-gateways
```

| 30,000 members through three evening hours in 72 s, at the archive's request rates | Result |
| --- | --- |
| Peers online | 20,800, falling to 15,600 |
| Misses outside the fault | 0, in five of the run's six periods |
| Misses when a gateway and a shard's leader are killed (target: 1 in 10,000) | **5,791**, of which the generator dropped 5,047 at its limit of reads in flight. That is 20 in 10,000 of the run's 2.88 million reads, and by extrapolation 0.4 of a real hour's. |
| Violations; refused uploads | 0; 0 of 12,140 |
| Deletes | 741, of which 57 were answered with 202 |
| Latency | p50 4 ms, p99 503 ms |
| Repair | 0.07% of the stored bytes |
| Cores; memory | Gateways 14.7 and 7.0 GiB, coordinators 9.0 and 6.0 GiB, peers 3.6 and 5.3 GiB |

**The gateways' disk caches had room for every file**, so only 2.5% of the reads needed a peer. This run loads the catalog, presence and the request path, and not the uplinks.
It also fills the machine. With 200,000 files and no delay, it missed about 28% of the reads while the host withheld a core. Earlier builds with three coordinators missed 21,000 and 29,000 at the fault.

| 102,000 peers online (target: all back within 60 s) | Result |
| --- | --- |
| A third goes silent for 36 s | No read misses. |
| That third returns at once | All are online within 40 s, in which about 4% of the reads miss. Repair bytes were not recorded. |
| All gateways restart | **Missed:** about 11,000 are online after 60 s, and the number is not rising. |

After that restart, both sides of 200,000 TLS handshakes shared the saturated cores. Whether separate machines recover was not tested.

| A coordinator's cost for each peer and each shard that it leads | Measured with 100,000 mock peers | Extrapolated to 84 shards, over all coordinators |
| --- | --- | --- |
| Memory, without volumes | 116 bytes | 1 GB |
| Idle CPU | 30 to 70 ns a second | 0.3 to 0.6 cores |
| An inventory, after an election or a reconnection, with the mock's side | 50 µs | 420 CPU seconds for all peers |

That is `go test ./internal/coordinator/shardleader -run '^$' -bench PeersOfALeader`, twice on a busy machine.
With 256 gateways, 7,000 peers online and 10 deletes a second, the busiest peer sent 11 kbit/s, and the average one 0.9.

## The restart of all gateways

Profiles of the collapse on 32 vCPUs showed 20,000 dials a second, but only 15% of the gateways' 18 cores in handshakes. Most of the rest was calls that the failure itself caused.
The hosts have a lower priority, so those calls starved the peers, whose handshakes and heartbeats then timed out.

| Cause | Change |
| --- | --- |
| Each peer dialed both homes and two substitutes, abandoned each after 10 s, and redialed at once. | In a large cluster it dials one gateway at a time, allows 30 s, and replaces a second link at a random time. See [the protocol](../internal/protocol/README.md#reconnection). |
| A gateway interleaved 2,048 handshakes, and servers waited behind them. | 256 are active, the others wait before their key exchange, and servers do not wait. |
| With few peers online the cluster looked small, so speculative searches were not paced at all. | Their rounds share one rate at every size. |
| Each slow call probed its peer's other routes ten times a second. | The interval doubles up to 2 s. |
| Every new link made 16 leaders take an inventory: 3.3 million calls. | A peer that was not seen offline, and kept its process, is left to the periodic scan. |
| A gateway without leases searched all peers at 20,000 calls a second, and up to 64 rounds ran for minutes after their reads had ended. The load kept the leases from being renewed. | 2,000 calls a second, and a round ends with its reads. |

Session resumption was not built: it would save the signatures, about a quarter of a handshake by estimate, and needs ticket keys that outlast a gateway. A peer now derives its key once, which was 9% of a host's time.

The same peers for each core: 9,580 on three shared cores, with three or four gateways. Each row is one run, and includes the rows above it.

| Change | Online about 55 s after the restart |
| --- | --- |
| None | 285 |
| The queue, and one dial at a time | 422, at 40 s |
| Speculative searches paced, and the key derived once | 266 |
| Probes back off, and a refused dial builds no handlers | 1,194 |
| 30 s for a handshake, and 10 s before the next dial | 8,337, and rising |

So the queue by itself gained nothing here: the timeouts that mattered were the starved hosts'. It is kept for real gateways, whose clients are faster than they are. The higher limit of 10,240 pending handshakes let anonymous clients hold 1.2 GB, until a handshake was limited to 8 KiB.

**On one machine the full row still failed**, with all changes but the last row of the first table: 50,000 were online after 35 s, and 18,000 after 75 s. The host withheld about three cores.
Idle heartbeats take 18 of its cores, and during the restart the hosts got 8. That run was not repeated with the last change.

A later attempt found nothing to remove. With 8,440 peers and three gateways on three cores of a busy machine, two runs had half of the peers back after about 10 s, and all after 35 and 37 s; 237 and 454 of 8,000 reads missed.
In the first 20 s a gateway used half a core, a fifth of it for handshakes, and its presence view was not among its costs. The peers share those cores, so this size does not show what saturates a gateway among 102,000. That needs a profile on several machines.

### On several machines

The question was whether the peers return when they have processors of their own. Eleven virtual machines with 8 vCPUs each ran the [commands for several machines](../internal/lab/README.md#several-machines), with 1,000 peers in a process, data on RAM disks, 16 shards,
a heartbeat of 5 s, and 16 MiB of cache for each gateway. Files had a mean of 4 KiB, with uplinks and deadlines scaled by 1/366, and half were read by name. The network's tunnels used up to a fifth of a gateway machine. Every body was checked, and no run had a violation.

102,000 peers on six machines, 24 gateways on three, three coordinators on one, 30,000 files and 1,000 reads a second:

| Fault | Result |
| --- | --- |
| All gateways are killed and started, before the limit on searches | The peers reconnected, by the count of sockets. But the gateways stayed saturated, without leases, minutes after the last read. |
| The same with it, from that state and after two thirds of the gateways had been down for 90 s | All online within 55 s |
| The same, with all peers online beforehand | All online within 45 s, when the misses also ended. 24,764 reads missed. |
| A third is stopped for 36 s | 15 reads missed, and 1,295 at the return. All were online within 13 s of it. Repair moved 292 kB, or 0.2% of the stored bytes. |

The times are upper bounds, because `/v1/status` failed while the gateways were saturated. Each gateway has one core here, and applies the presence of all 204,000 links.

30,000 members through three evening hours in 72 s, with 8 gateways on four machines, six coordinators on two, 40 ms of delay, 100,000 files, 40,000 reads a second, and 10,000 uploads and 600 deletes a minute.
A gateway and a coordinator were killed for 18 s. The gateway that a client asked had 20% of the reads in its own cache; each cache holds 4% of the bytes. One run of each build:

| Build | Misses of 2,799,717 | In 10,000 | p99 |
| --- | --- | --- | --- |
| Before (b350de86) | 251 | 0.9 | 495 ms |
| After | 132 | 0.5 | 410 ms |

Both meet the target, so **the 5,791 misses on one machine were its lack of CPU time**, and no stall of the product. There, a kill made 56,000 dials in 3 s on a machine that was 92% busy; a repeat missed 27,629.
The peer machines' busiest 5 s after the kill rose by about 0.9 cores each before the changes, and by 0.4 after them. Most of the remaining misses were timeouts during the fault, whose cause was not examined.
