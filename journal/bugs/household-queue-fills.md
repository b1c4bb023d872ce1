# A default peer filled its household's queue

**Found by** a model tester. 60 peers, each one hop behind a kernel `tbf` with a queue of 500 ms and no added delay, raised their households' pings to
94, 142 and 293 ms at the 95th percentile. The reference workload reported 15 ms.

**Reproduction.** `holdfast-lab household --tbf-burst BYTES` puts a router with `tbf` queues behind each home, and sends echoes from the home. The router is needed:
TCP keeps a queue on its own host short. The emulated modem had hidden the first two causes, since it has no bucket and its round trips began at 2 ms.

**First cause.** A path with a round trip under 1 ms counted as local, and was not paced. A download had 490 to 504 ms at a round trip of 0, and 13 to 19 ms from 2 ms on.

**Second cause.** A shaper's token bucket passes its bytes at any rate without a queue. The controller took that for a faster link, raised the rate exponentially, and
estimated up to 332% of the capacity. With a bucket of 128 KiB, 2 Mbit/s had up to 242 ms at any round trip. Each pause and each backoff refilled the bucket, so this repeated.

**Third cause.** Above 32 Mbit/s, a delay under 80 ms counted only if an idle connection confirmed it, since TCP's window can cause it too. With one or two gateways
none is idle. After the first two fixes, real peers of 26 to 155 Mbit/s still had up to 76 ms.

**Fix.** Only a connection within one host can be local. The controller estimates the bucket from the bytes that passed above the capacity before a queue formed.
Until it has sent one and a half buckets beyond the capacity, it exceeds that by at most 5%.
On Linux, TCP's own round trip separates the modem's queue from its window. [The results](../uplink-control.md#kernel-queues) have the costs.

**Tests.** `TestOnlyConnectionWithinHostIsUnpaced`, `TestShaperBucketIsNotTakenForCapacity` and `TestFastLinkWithoutIdleConnectionKeepsShortQueue`.
