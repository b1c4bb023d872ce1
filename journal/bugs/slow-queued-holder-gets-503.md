# A file got 503 although its holder was online behind a long queue

**Found by** a model tester who checked a history under slow links.

**Symptom.** The only online holder had 64 kbit/s and a queue of 4 s. 27 of 29 reads got 503, although a repair from that holder succeeded. With 256 kbit/s and 2 s, all succeeded.

**Cause.** The first guess, from the code, was the read's fixed silence of 3 s. That was one of four ways in which a queue was taken for a departure. The tester's cluster has heartbeats of 1 s.

| Change, added to those above it | Result | What remained |
| --- | --- | --- |
| A read waits for a silent holder while that has a session | 27 of 30 reads failed | The session ended, and the holder was offline for a second or more. |
| The gateway counts segments that wait for a retransmission | Reads failed in 4 of 4 runs | The peer closed the link. Its acknowledgements waited in the queue, so the gateway's TCP sent no ping for 3 s. |
| Both sides also count a send queue that drains | In 1 of 4 runs | Presumably a retransmission timeout, in which nothing moves |
| Both sides add twice TCP's estimate of the round trip, with its deviation | In 0 of 10 runs | |

**Fix.** `refreshHolders` gives up on a silent holder only once it is not online. `link.SilenceMeter` has the other three rules.

**Tests.** `TestReadWaitsForOnlineHolderBehindLongQueue`, `TestSilenceEndsOnlyWithProgressOfACongestedSocket` and `TestSampleCountsSegmentsThatWereNotRead`.
`TestUnreachableHoldersFailWithinSeconds` had paused holders that stayed online forever. Their sessions now end after 3 s, and its limit of 5 s is unchanged.

**Cost.** When all online holders of a file lose power, its 503 came with the end of their sessions, until [a later fix](silent-holders-delay-503.md). A departure is noticed a few round trips later.
A peer on Windows or macOS has no samples of its socket, so it still closes a link behind a queue of over three intervals.
