# Jitter on the peers' links got reads refused

**Found by** a model tester. With a random 20 to 170 ms each way and no limit on the rate, up to 758 of 9,000 reads got "its network to the peers is congested". The gateway used 0.4 cores.

**Cause.** A shared delay of 60 ms began a congestion, and jitter keeps that measurement near the target of 100 ms. The limit then stayed at about the bytes that happened to be in flight.

**Fix.** A congestion begins at 200 ms. An overload's queue keeps growing until it gets there. Once begun, the congestion lasts as before. Three pairs of simultaneous runs had 758, 0 and 502 refusals before, and none after.
Our first attempt made the foreign delay outlast one low measurement, which changed almost nothing.

**Test.** `TestJitterGetsNoReadRefused`.

**Cost.** The limit starts later, and not at all behind a queue that drops packets below 200 ms. These are single runs on a busy machine, with 1,000 reads a second of 30 kB behind a link that carries about 405.

| Reads in time a second | Before | After |
| --- | --- | --- |
| A queue of 1 s | 400 | 392 |
| A queue of 150 ms | 377 | 352 |

Three gateways behind [packet limits](../connection-overload.md#three-gateways) collapsed alike with either version, in four pairs of runs.

A rise of 200 ms or more was [a separate bug](longer-route-refuses-reads.md).
