# Swarms, and the walls that they found

**Problem.** Only the first release had run 30,000 peers, on many machines. One machine runs out of process IDs at 3,000 peer processes, so every later change was tested on a few dozen.
[Scale](../docs/scale.md#swarms) has the commands and the current figures.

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

One fault remains. `--gateway-cache-bytes` limits only the memory cache, and the 16 GiB disk cache holds every scaled file. The counters showed it only in the last run:
71,000 fetches for 2.9 million reads, where a 20% cache should give about 900,000. The benchmark needs a flag for the disk cache, and the evening must be repeated with it.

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

**The restart of all gateways under 102,000 peers still collapses.** After 60 s, 11,000 were online, with 248,000 connections, 17 cores in the gateways and 12 in the peers. The roofline is about 200,000 handshakes of 1.2 ms, or 8 s of the machine.
The likely cause is that a host serves its 700 peers' handshakes side by side, so that all exceed the 10 s timeout together and start again. Real peers have their own CPUs, but a gateway has the same weakness: it interleaves 2,048 handshakes,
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
