# From 8 to 64 gateways

## Problem

With full-size files, 32 gateways had 96% of linear throughput, and 128 had [42%](scale.md#full-size-files-on-128-gateways). The CPU time for each byte rose from 11 to 15 s/GB. The target is 90%.

## The question for several machines

Does a gateway machine that is at least 65% busy deliver 90% as many bytes in time among 64 gateways as among 8?

One machine cannot answer that. The load, the links and the peers need about three cores for each busy gateway core, so 32 cores hold at most 8 busy gateways.
With 64 mostly idle ones, wake-ups dominate and hide what a busy one pays. The smallest cluster that answers it has one core for each gateway: 32 cores for 8 gateways, and about 230 for 64.

## What grows with the count, on one machine

| Cost | Finding | Change |
| --- | --- | --- |
| Idle work | 0.027 cores for each gateway, among 8 and among 64 | None needed |
| A popular file's owner | A gateway copied a range only at 4 requests a second of its own, so the owner could get 4 from each: 256 a second among 64 (from the code). | The owner marks a range at 16 a second from all. |
| `GetLoad` to owners that answer promptly | One a second for each pair in use: 39 a second at 100 reads/s among 64 | At most 8 a second |
| Lookups at the owner | One for each range that it fetched | None for the ranges that it [declines](redirects.md): a fifth fewer lookups by hash |

Runs under load on the shared machine were too noisy for more. When the coordinator was starved there, searches of all peers became a third of the calls between gateways.

The rehearsal in network namespaces found that the reference workload no longer ran on several hosts. The homes of a host share its address, so they counted as one computer, and every upload was refused.

## Runs

Commit `9c786568`, on 112 virtual machines with 242 vCPUs, for 92 core-hours. Each row is one run. The baseline is eight clusters of 8 at once on the same machines, with different seeds, because a loop of Python took 0.6 to 1.2 s on the first eight.
The rows marked * had a counter of calls compiled in. "Unmonitored" also removed the probes and checks of owners, and the detection of slow gateways.

| Gateways; offered reads/s each | In time: reads/s; MB/s | Busy | Misses | CPU s/GB | Hop | Health checks that said "slow" |
| --- | --- | --- | --- | --- | --- | --- |
| 8; 20.0 | 19.9; 23.9 (20.4 to 26.2) | 68% | 0.06% | 8.3 | 0.50 | 19% |
| 64; 19.3 * | 17.7; 22.1 | 78% | 7.9% | 9.3 | 0.65 | 10% |
| The same, with redirects * | 18.5; 23.2 | 77% | 3.7% | 9.1 | 0.49 | 11% |
| The same, unmonitored * | 18.9; 23.4 | 75% | 1.3% | 9.1 | 0.68 | |
| 8; 32.4 | 30.8; 36.0 (30.5 to 39.2) | 90% | 4.1% | 6.8 | 0.47 | 2% |
| 64; 31.7 | 20.6; 21.1 | 97% | 34% | 8.6 | 0.62 | 0.2% |
| The same, with redirects | 20.4; 22.7 | 97% | 35% | 7.9 | 0.42 | 0% |
| The same, unmonitored * | 18.4; 19.2 | 98% | 41% | 8.1 | 0.64 | |
| 64; 46.6 | 13.3; 5.6 | 99% | 70% | 13.1 | 0.85 | 0% |

So 64 gateways have 81% of the baseline's bytes for each busy second, and 54% when saturated. **The target is missed**, and goodput still falls beyond saturation.

## What limits it

- **The test bed is most of the cost.** A machine that was 78% busy gave 21 points to the gateway, about 19 to the tunnel's process, 18 to the hypervisor and the rest to the kernel. One vCPU was the wrong size: it carried 36 MB/s, where we expected 80.
- **The gateway's own cost rose by 12%** at the lower load. The hop grew from 0.50 to 0.65, lookups from 0.8 to 1.2 a read, and dials of data links from 0.006 to 0.05, because 30 s did not open all of them. Their shares were not separated.
- **Equal loads saturate the slowest machines.** Seven of 64 were at least 97% busy, and none in the baseline. All 20 sampled misses were at five of them. The lab's balancer takes turns; one that counts connections was not tried.
- **A machine that is busy outside the process looks slow.** A delayed gateway is exempt only if its process uses three quarters of the processors. Here it never could, so gateways left the pool and gave up their blocks.
  Without monitoring, misses fell from 7.9% to 1.3%, in one pair of runs. The test [now includes the machine's busy time](slow-gateways.md#a-machine-that-is-busy-outside-the-process).
- Wrong guess: that the monitoring's 1.7 calls a read cause the collapse. Without them it was the same.

The next run should have gateways with at least 4 vCPUs, where the tunnel does not compete for the only core.

## Summary of 64 gateways against eight clusters of 8

```sh
holdfast-lab reference --hosts "$HOSTS" --host-index "$INDEX" --gateways 64 --members 1024 --files 12800 --load-hosts 16 --coordinators 1 --shards 4 --seed 5 \
    --placement noon --ample --large-packets --warmup 30s --duration 30s --drain 4s --phase steady,reads=0.9 --phase steady,reads=1.5
```

The same 64 virtual machines, with one vCPU each, ran as one cluster and as eight clusters of 8 gateways at once. All were real processes, with full-size files and HTTP/2.
Home links had their delay, but no rate limit or loss, and 32 KB packets. The gateway took only about a quarter of its machine's busy time. The rest went to the network's user-space tunnel, the kernel and the hypervisor.

| Gateways in a cluster | 8 | 64 | 8 | 64 |
| --- | --- | --- | --- | --- |
| Reads/s offered to each | 20.0 | 19.3 | 32.4 | 31.7 |
| Machines' busy share, mean | 68% | 78% | 90% | 97% |
| Reads/s in time for each | 19.9 | 17.7 | 30.8 | 20.6 |
| Share of linear: reads in time; bytes in time for each busy second (target: 90%) | | 89%; **81%** | | **67%; 54%** |
| Misses | 0.06% | **7.9%** | 4.1% | **34%** |
| Gateway CPU seconds for each GB read | 8.3 | 9.3 | 6.8 | 8.6 |
| Bytes between gateways for each byte read; with [redirects](../internal/gateway/README.md#redirects) | 0.50 | 0.65; 0.49 | 0.47 | 0.62; 0.42 |

**The target is missed.** No run had a violation or refused an upload. In the first run of 64, the machines were 45 to 100% busy under equal loads, and every sampled miss was at a saturated one.
Gateways also reported themselves as [slow](../internal/protocol/README.md#between-gateways) in 10% of the health checks, against 19% among 8, because that test counts only the gateway's own CPU time.
Keep the slowest machine under 70% busy. The [journal](gateway-scaling.md) has the other runs.

### Sizing from those runs

For each byte read, gateways receive 0.45 from peers with a 5% cache and 0.31 with 20%. The table allows the 9.3 CPU seconds for each GB that 64 gateways used, at about half of the cores; the [main job](browser-runs.md#results-at-cfd084f0) needs less.
The 64 had one core and 22 MB/s each. No gateway has run at the archive's 940 MB/s, or on a physical network card.

| | A hundredth of the archive | The archive |
| --- | --- | --- |
| Reads | 400/s, 4.8 Gbit/s | 40,000/s, 480 Gbit/s |
| Gateways | 6 with 2 cores and 4 GB | 64 with 16 cores and 16 GB |
| Bytes between gateways for each byte read: plain clients; [redirected](../internal/gateway/README.md#redirects) browsers; the Go client | 0.6; 0.3; 0.1 | 0.65; 0.5; 0.1 |
| Each sends, with those clients | 1.3; 1.1; 0.9 Gbit/s | 12.6; 11.5; 8.5 Gbit/s |
| Each receives | 0.8; 0.6; 0.4 Gbit/s | 8.3; 7.2; 4.2 Gbit/s |
| Cache disk of each, for 5%; for 20% | 25; 100 GB | 235; 940 GB |

Prefer few large gateways, because a byte costs more among many. Also, a peer keeps at most 256 data links, so by computation a fetch finds one open in 89% of the cases with 256 gateways and in 26% with 1,000.
Each other fetch takes three more round trips.
