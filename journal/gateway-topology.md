# Routes and caches among gateways

## One gateway for each byte

Code: `internal/hub/dial.go` and `datalink.go`, `internal/peer/datalink.go`, `client/routing.go`, `internal/httpapi/routing.go`.

At `e21b538` a missed byte crossed up to three gateways: the peer's, the cache's owner and the client's. The archive's gateways are small, so
those hops decide how many it needs.

### Designs, measured

Real processes on a shared 32-vCPU machine with a load average of 47 to 75: 8 gateways with two threads and a network namespace each, 24 peers with
40 ms of delay and unlimited uplinks, and 400 files of 1.5 MB with three copies. The caches hold 8% of the bytes, and 0.50 to 0.60 of the bytes read came from
peers. Each run is 60 verified reads/s for 8 s, Zipf 0.9. The four variants ran side by side, three times. A packet counter on the router gave the IP bytes between
gateways. The harness was temporary.

| Design | Client | Bytes between gateways for each byte read | Gateway CPU, s/GB | p50; p99, ms |
| --- | --- | --- | --- | --- |
| Relaying (`e21b538`) | Either | 1.20–1.29 | 8.9–10.4 | 52–61; 79–122 |
| Links to all gateways (`e21b538`, `--gateway-links 8`) | Either | 0.85–0.89 | 7.6–8.8 | 51–58; 74–110 |
| Relaying (new gateways, old peers) | Random gateway | 1.18–1.24 | 8.3–9.3 | 52–58; 79–108 |
| The same | Goes to the owner | 0.34–0.42 | 6.0–6.9 | 51–52; 90–98 |
| Dial on request | Random gateway | 0.88–0.91 | 7.7–8.6 | 51–58; 74–93 |
| **Dial on request** | **Goes to the owner** | **0.007–0.012** | **5.0–5.5** | 49–51; 67–97 |

By itself, dialing saves 0.35 bytes and routing 0.85. Together they cost 0.54 of the old CPU time, where the target is 0.5; at this low rate idle work is
about a fifth of the new figure. `holdfast get` of three 60 MB files, each in a new process, had 0.067.

### Designs, computed

For 30,000 peers with 20,000 online, and 300 TB in eight copies. A link that has carried data holds 31 KiB on the gateway (3,000 links, heap and stacks).

| | Relaying | Links to all | Volumes on the owner's peers | Dial on request |
| --- | --- | --- | --- | --- |
| Connections of a peer, with 128; 1,000 gateways | 2 | 128; 1,000 | 2 | At most 128; 258 |
| Heartbeats of a gateway, per second | 63; 8 | 4,000 | 63; 8 | 63; 8 |
| Links in each server's presence | 40,000 | 2.6 million; 20 million | 40,000 | 40,000 |
| Memory of a gateway's links | 10 MB; 1 MB | 0.6 GB | 10 MB; 1 MB | At most 0.6 GB |
| Candidates for a copy | 30,000 | 30,000 | 469; 60 | 30,000 |
| Copies to move when a gateway joins or leaves | None | None | 37 TB; 4.8 TB | None |
| Added latency | A hop | None | None | Three round trips without a link |

Placement on the owner's peers was not built. A new gateway takes 1/G of the keys, and replaces a home of the holders of another 1/G of the copies. The design forbids copies
for a change of gateways, so the locality would decay instead. With 60 candidates, little choice of churn groups and uplinks remains. And all blocks of a video would need one owner.

If a peer serves two fetches a second for uniformly chosen gateways, a fetch finds a link in 99% of the cases with 128 gateways, 89% with 256, and 26% with 1,000, where the peer's
limit binds. **So prefer at most about 256 gateways.** Beyond that, most cache misses pay three round trips.

TLS resumption was not built. In Go it saves no round trip. A handshake cost the gateway 1.1 ms at a load average above 100, which is 3% of a core at the
30 dials a second of the 1,000-gateway case, and resumption would save only its signatures.

### Idle work

128 peers, 15 s without requests after a load that opened the data links; one run each, at a load average near 120. Values are for one gateway.

| Design | Gateways | Connections from peers | Packets/s | CPU, ms/s |
| --- | --- | --- | --- | --- |
| Relaying | 4; 16 | 64; 16 | 92; 129 | 10.3; 11.6 |
| Links to all | 16 | 128 | 196 | 17.8 |
| Dial on request | 4; 16 | 117; 128 | 130; 153 | 13.7; 14.9 |

Twelve more gateways and 59 more data links cost 1.2 ms/s, as the gateways alone did before. The constant difference between the releases was not attributed.
Two costs did grow with gateways times peers, and were found by reading. Go enables TCP keepalives on both ends of each connection. And every scrape of `/metrics`
loaded the dashboard's snapshot, which asks every gateway for its reads of every peer. Both are gone.

### Stall detection on home links

Wrong guess: that [the detection](stalled-routes.md) needs no change, because it compares routes. A gateway answers a probe at once for a link that is sending, so the other route
seemed to have a round trip of 1 ms, while the call waited in the modem's queue. The other route now has to carry a request to the peer and back.

Each cell is 30 mock peers behind `internal/lab/homelink` (1 Mbit/s, 120 ms, 0.5% loss, a 500 ms queue), with 64 KiB reads from 8 hubs for 25 s.

| Load of the uplink | Repeated reads, before | After | With the peer's limit at 90% of the link: before; after |
| --- | --- | --- | --- |
| About 15% | 4 for 253 | 4 for 240 | 0 for 241; 1 for 240 |
| 50% | 236 for 648 | 3 for 681 | 1 for 617; 2 for 710 |
| 85% | 1,265 for 1,116; p99 21 s | 7 for 1,179; p99 10 s | 6 for 1,177; 2 for 1,071 |

The remaining 0.2 to 1.7% are presumably retransmission timeouts, which are real stalls. A full modem queue causes about four small probes for each read, and a limited peer 0.2.
At the lowest load a read took 1.08 s without a link and 0.70 s with one (medians). 5 to 14% of these reads were relayed, in runs that start without links.
A link that a NAT dropped costs one call 350 ms and two round trips, and is then closed.

### Popular files and one-shot clients

A client learns the gateways' IDs from a header. Publishing URLs in the directory was rejected, because a gateway does not know under which URL a proxy offers it. The price is one
`HEAD` for each URL in each process. Ranking gateways without an ID last would send all reads to the first upgraded one, so they get random scores.

A client cannot know that a file is popular with others, so the owner says so. With one file at 200 reads/s, the owner served 16% of the bytes and each other gateway 12%,
with 0.04 bytes between gateways.

## Release 1

### Problem

A peer links to two gateways, so with six gateways two thirds of the holders are a hop away. Each gateway also caches
the same popular files, so six caches hold little more than one. Gateway CPU pays for the first, and home uplinks for the second.

### Method

Real processes on a quiet 32-vCPU AMD EPYC virtual machine: 6 gateways, 1 coordinator and 24 peers with unlimited uplinks on
16 cores, and 64 closed-loop connections on the others. Popularity is Zipf 0.9, each request goes to a random gateway, and every body is
checked. The variants ran in turn, three times each, on commit 426ec85.

```sh
T="holdfast-lab throughput --server-cpus 0-15 --duration 2s --apis native --gateways 6 --peers 24 --zipf-exponent 0.9"
$T --systems holdfast --workloads get-small --small-files 8000 --gateway-cache-bytes 8MiB   # each cache: 5% of the bytes
$T --systems holdfast-uncached --workloads get-large --large-files 128
```

| Variant | 16 KiB reads/s | Gateway CPU, µs | Peer bytes per byte read | 1.5 MiB uncached reads/s |
| --- | --- | --- | --- | --- |
| **Forwarding, a cache per gateway** | 41,500–44,000 | 270–289 | 0.45 | 1,920–2,230 |
| Direct: `--peer-flag=--gateway-links=6` | 48,200–52,800 | 218–238 | 0.45 | 2,580–2,830 |
| Partitioned: `--gateway-flag=--partition-cache` | 33,500–36,600 | 349–379 | 0.24 | |
| Forwarding over one connection per pair, not four | 41,700–43,400 | 275–286 | 0.45 | 2,050–2,220 |

### Forwarding or direct links

Direct links gain 12% on small reads and 37% on large ones (medians). Forwarding stays the default because of what this run
is too small to show, and which is computed, not measured: an idle link costs a gateway 20 to 28 KiB, so 30,000 peers on every
gateway take 0.6 to 0.8 GiB each, and every gateway and coordinator would watch 30,000 links per gateway instead of 60,000 in all.
Adding a gateway would add heartbeats instead of sharing them. With two gateways the designs are the same.

Data links have since replaced `holdfast peer --gateway-links N`, which is now ignored.

### Per-gateway or partitioned caches

With `--partition-cache`, rendezvous hashing gives each file an owner among the responsive gateways. The others establish that
the file exists, ask the owner for each segment, and check the whole hash themselves. Any failure falls back to the peers. One segment in
16 is also cached locally, so a popular file soon stops loading its owner; that ratio was not tuned.

It halves the bytes taken from peers, and a flash crowd fetches a file once instead of once per gateway. It costs 21% of the
throughput, and an uncached read waits for one more hop and lookup. Where uplinks are the limit, as they are for the archive, that is
the better trade. It was off by default at first, because neither the promise checker nor the main job had run with it. The day with
30,000 peers decided it: at the archive's demand on uplinks, the worst hour missed 10.5% of reads without it and 0.0068% with it. Release 1
had it on from three gateways. Two gateways were not measured; they can at most double the cache.

### Several connections per server pair

Wrong guess: that one connection, which encrypts on one core, limits forwarding. Four per pair (commit 5390d53, removed in a56bc6c)
gained nothing. Six gateways already have 30 connections for 16 cores. A few gateways with many cores each could differ.
