# Connections in an overload

## Problem

At 2.5 times the archive's read rate, up to 98% of the reads missed, 1 to 6% got a 503, and half still missed 25 s after the surge. A client that has no idle connection opens one, so any delay becomes a demand for connections.

## Causes

| Cause | Evidence |
| --- | --- |
| A refusal came after the lookups, and waited for its turn | It cost half of a read, and held its connection for 0.4 s or more. |
| Running requests could hold every connection | The gateway then closed the connections that it had just accepted, and once [cut a response short](bugs/eviction-truncates-response.md). |
| The generator closed all idle connections to a gateway after any failure, and at each change of its health | The median read took 4,001 ms, which is two dial timeouts, while the gateway's accept loop took 2% of its CPU time. The dials filled the network, and a restart of the generators ended the collapse. |

## Changes

The [README](../internal/gateway/api/httpserver/README.md) has the limits. Besides, a plain read is refused before its lookups while small reads have a backlog, unless its file is in memory.

One gateway on one core, with 4,000 connections, read 20,000 files of a mean of 8 KiB, half by name, from 12 peers without delay. Its capacity was 8,000 to 10,000 reads a second. Each rate ran for 10 s.
The machine had four times as many runnable threads as cores, so the spread is wide. These are three alternating runs, all with the corrected generator. 6da46d84 also has the [new admission](admission-by-queue.md).

| Offered | In time at 7584cdb5 | In time at 6da46d84 | Misses that were a 503, before | After |
| --- | --- | --- | --- | --- |
| 12,000 | 8,214, 7,644, 7,307 | 8,193, 5,242, 7,686 | 83, 78, 69% | 98, 89, 97% |
| 16,000 | 7,230, 8,982, 7,230 | 10,946, 7,388, 8,362 | 39, 50, 39% | 99.5, 65, 84% |
| 20,000 | 6,632, 8,608, 7,167 | 9,777, 8,764, 7,536 | 21, 31, 26% | 76, 54, 46% |

A new generator missed nothing at 4,000 a second right after each series, with either version.

Each change by itself, in single runs at 16,000 a second:

| Version | In time | Misses that were a 503 |
| --- | --- | --- |
| 7584cdb5 | 5,954 | 32% |
| With the bound on running requests | 6,133 | 37% |
| Also with a draft of the new admission and the corrected generator | 7,094 | 74% |
| Also with the check before the lookups | 11,836 | 99.6% |

So the bound does nothing for a gateway that lacks CPU time: its requests wait unread in the kernel. It is for requests that wait for holders or the catalog, where CPU time is left for refusals.

## What stands in the way

The target was to refuse 99% of the excess within a second. That holds only while the gateway can answer every request, and here it answered 10,000 to 17,000 a second, even when nearly all were refusals and memory hits.
Beyond that, requests wait for a connection. The profile is then flat: system calls take 31%, new connections about 17%, and allocation 8%. Routing, authentication and the check take about 5%.

| Option | Result |
| --- | --- |
| Refuse before routing and authentication | Not built. It could save that 5%, but would refuse memory hits, which cost little more, and omit the CORS headers. Only the bound on connections refuses that early. |
| One limit of 7/8 for all requests | 7,500 slow uploads no longer fitted in 8,000 connections, so uploads have 63/64. |
| One table for both ports | It would double one port's connections, with descriptors that the peers' links and the spool need. |
| Omit the read that finds no request after each response | The poller is edge-triggered, so a pipelined request or a close could go unnoticed. |
| Watch for a client's departure after 0.5 s instead of 50 ms, except for ranges | Kept. It saves a goroutine and a system call for most reads from peers. Its gain was not measured by itself. |

## A saturated network

The corrected generator did not end the collapse at the archive's size, so the guess that it alone sustained it was wrong. Each machine there passes about 48,000 packets a second, and 12,500 reads that each dial twice send 50,000 SYNs to a gateway.

A `tbf` queue of 8,300 packets a second and 1.2 s in each direction reproduces that, on one gateway with 2,000 connections. One generator sent 1,800 reads a second for 35 s, and another 4,500 from second 5 to 15. These are single runs of 1ca16846.

| Each generator | Misses of the first, in each 5 s | Accepts | Overflows of the backlog |
| --- | --- | --- | --- |
| Dials whenever no connection is idle | 0, 88, 99, 98, 97, 97, 97% | 38,103 | 43,375 |
| At most 32 dials at a time, and takes any released connection (not kept) | 0, 54, 88, 89, 89, 93, 100% | 7,256 | 0 |
| At most 2,000 requests at a time | 0, 80, 85, 66, 50, 51, 53% | 10,010 | 0 |
| At most 900, so that both fit in the gateway's connections | 0, 57, 64, 42, 29, 30, 32% | 1,823 | 0 |

This is open. The queue is outside the gateway, which refused at most 7% of the reads: few were running, and connections whose requests were on their way looked idle. Once a round trip exceeds the dial timeout, the SYNs alone fill the link, and no answer of the gateway reduces them.
A client with bounded connections had about 70% of its reads in time afterwards, so it had not recovered within 20 s either. The next attempt is to refuse uncached reads while the clients' sockets show a rising round trip, early enough that no queue forms.

### Three gateways

Each had 6,200 packets a second in each direction, with a queue of 1.2 s, and they shared 24 peers. One generator sent 4,000 reads a second for 30 s, and another 2,000 from second 5 to 20. These are single runs of 19a0361d on a quiet machine. None of the changes was kept.

| Change while the network is congested | Misses of the first generator, in each 5 s |
| --- | --- |
| None | 0, 21, 67, 92, 99, 100% |
| (1) Refuse as soon as 64 small reads wait, without the allowance for a pause | 0, 43, 68, 94, 89, 92% |
| (2) Ask no owner, and decline other gateways' uncached reads | 0, 16, 69, 97, 100, 100% |
| 1 and 2 | 0, 13, 20, 54, 93, 82% |
| (3) Also ignore at most 200 ms as foreign delay | 0, 37, 84, 92, 99, 99% |
| (4) Also aim at 50 ms, and lower the limit four times as fast | 0, 29, 37, 47, 46, 34% |
| 2, 3 and 4, and let no read wait for the network | 0, 22, 42, 39, 31, 28% |

The last two kept the inbound queue short and had no failed connection, but a third of the reads still missed 5 to 10 s after the surge. They also act on smaller delays, where [jitter](bugs/jitter-refuses-reads.md) had already caused refusals.
With 3,200 further reads a second, every variant collapsed within 10 s. With one link half as fast as the others, no variant was clearly better than none.

Wrong guess: that the reads which wait for their owners are the cause. Change 2 alone did nothing. The probable cause is that each rise of the delay makes clients open connections, whose packets raise it further before the gateway has measured it.
`TestSurgeOnPacketLimitedLinkKeepsGoodput` models that on one gateway.
