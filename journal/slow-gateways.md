# Slow gateways

Code: `internal/presence/owner.go` and `load.go`, `client/attempt.go`.

## Problem

One gateway at 100 Mbit/s made the other seven miss reads, because it still answered probes and stayed the owner of an eighth of the files. A timeout on
calls cannot help: an owner may wait seconds for a slow peer.

## Design

| Question | Answer | Rejected, by reasoning |
| --- | --- | --- |
| Is my owner slow, or are its peers? | It reports how many of my calls it is working on. Any further open call waits for its network or CPU. | Call durations |
| Am I slow? | Exchanges with two thirds of six neighbours are late, and theirs are not. | Blocked writes, which slow clients cause too; CPU use and a configured bandwidth, which miss a degraded link |
| Should a client move? | When the gateway says that it is slow, or is silent while others answer | A minimum rate, which the client's own link can miss |

## Results

Real processes on a shared 32-vCPU machine with a load average of 30 to 106: 8 gateways with two threads and a network namespace each, 24 unlimited peers, and 160 reads/s of 1.5 MB for 15 s,
with a fault of 12 s on one gateway. That is 240 Mbit/s for each gateway, well below 70% of its capacity. Half of the reads use the Go client, and half go once to a random
gateway. Those that go to the faulty one in that way are left out. The deadline is 4 s. The harness was temporary.

| Fault | Runs | Misses at the other gateways | Misses of the Go client | Its slowest read, s | `/healthz` fails after, s |
| --- | --- | --- | --- | --- | --- |
| `e21b538`: 100 Mbit/s, 50 ms queue | 1 | 14 of 1,062 | 79 of 1,179 | Over 5 | Never |
| 100 Mbit/s, 50 ms queue | 3 | 0 of 3,062 | 0 of 3,485 | 0.8–2.1 | 0.9–2.5 |
| The same, 5 ms queue | 3 | 0 of 3,108 | **3** of 3,568 | 0.9–4.1 | 1.2–4.0 |
| The same, 500 ms queue | 3 | 0 of 3,113 | 0 of 3,522 | 0.7–0.8 | 1.2–1.3 |
| Stopped for 95 of every 100 ms | 3 | 0 of 3,121 | 0 of 3,642 | 0.2–0.6 | 0.8–2.0, intermittently |
| Killed | 3 | 0 of 3,225 | 0 of 3,614 | 0.1 | |
| Paused | 2 | 0 of 2,169 | 0 of 2,517 | 0.5–0.7 | |
| Its packets dropped in one direction | 2 | 0 of 2,134 | 0 of 2,375 | 0.5–0.6 | |

The last two rows are from the earlier versions below. One more run of the final code had no miss, and slowest reads of 0.8 s (50 ms queue), 3.8 s (5 ms queue), 0.9 s (paused) and 0.7 s (one direction).
`/healthz` was polled through the limited link, which adds to its column. No healthy gateway reported that it was slow, and none did when
all eight were limited. These runs are too short to show 1 in 10,000. **Clients often need more than the target of a second to leave a gateway whose bandwidth is limited.**

## What failed

| Version of the gateway's own test | Result |
| --- | --- |
| 16 KiB with each neighbour | Found a 50 ms queue in 0.2 s, but never a 5 ms queue: 44 of the 126 reads that the gateway owned missed. |
| 1 MiB in all | A third of the neighbours suffices for a prompt result, and their bytes pass 100 Mbit/s in under 40 ms. The state flapped. |
| Samples exactly 100 ms apart | They ran just after the stopped process resumed. Detection took 5.9 s, and 1.9 s with a random phase. |
| The state ends unless the neighbours confirm it | A full link loses those answers. 5 of 115 missed. |
| 2 MiB only | One run with a 50 ms queue reported only after the limit ended, and 34 of 135 missed. The presumed cause is that the question to the neighbours waited behind the test's own bytes. |
| **16 KiB, and 2 MiB only if that is prompt** | The table above |

The samples cost a gateway in use about 80 kB/s in each direction. A large exchange runs once a minute, and up to twice a second while samples are delayed.

## A machine that is busy outside the process

A delayed gateway counted as saturated, and not slow, only if its own process used three quarters of its processors. [On machines of one vCPU](gateway-scaling.md#what-limits-it) it had 21 of 78 busy points, and 10 to 19% of the health checks failed.
It now also counts as saturated if its cores are three quarters busy, stolen time included, and it has an eighth of them. A gateway that other processes starve is still slow, and so is one with idle cores behind a full link.
Rejected by reasoning: a lower threshold on the process's own time, which would hide a throttled link, and the threads' time in the kernel's run queues, which omits a hypervisor's share. The run on many machines was not repeated, and only a simulated test shows the gain. On one machine, busy loops on the core of one of three gateways did not reproduce the fault: the earlier rule failed no health check in four runs, and this one two checks in one of four.

## What remains

- With two gateways, neither can tell whose delay it is. Both stop using the other as an owner, and `/healthz` stays 200.
- A gateway that was slow from its start takes that as its baseline. Only its callers' test applies.
- A gateway that is short of CPU looks healthy without load, so it returns after 2, 8, 32 and 128 s.
