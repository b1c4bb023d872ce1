# A longer route to the peers got reads refused

**Found by** a model tester. After the round trip to most peers had risen by 200 ms or more, reads got "its network to the peers is congested" while nothing was saturated.

**Cause.** A delay counted as foreign only after a second with about 4 MiB in flight. One long read of 5 MB, or 64 reads of a slow holder, prevented that while the limit admitted nothing.
Besides, the first measurement after a gap was reported as 0, which erased a foreign delay that had been learned.

**Fix.** The limit is its own experiment. As it falls, a saturated link keeps its throughput and loses its delay, and a longer route does the opposite. A delay that stays within a quarter for 1 s, while the
finished reads fall below 60% of their earlier rate, is foreign, and the congestion ends at once. The first measurement after a gap gives no result.

| Rejected by reasoning | Why |
| --- | --- |
| Ignore the delay whenever few reads are in flight, or count only recent reads | It would ignore the queue of photos on a slow link. |
| A constant delay alone | A queue that drops packets has one. |
| A falling throughput alone | A link whose rate falls has one. |

**Tests.** `TestLongerRouteGetsNoReadRefusedBesideLargeReads`, and `TestLongerRouteGetsNoReadRefusedBesideLongReads` with the whole read path. `TestSaturatedLinkHasNoForeignDelay` has the last two rows.

**Cost.** Reads still wait during that second, and some are late. A link whose rate falls behind a queue that drops packets at 150 ms or more can be taken for a longer route. Its reads are then not limited, and only their holders' queues drop them.
