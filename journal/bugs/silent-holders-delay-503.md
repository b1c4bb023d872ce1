# A read of silent holders got its 503 only after 15 seconds

**Found by** a model tester, who paused all holders of a file. The 503 came after 14.4 s, and with the fourth release after 4.1 s.

**Cause.** Since [a fix for holders behind long queues](slow-queued-holder-gets-503.md), a read waited for a silent holder while that had a session. The evidence that tells a queue from a departure is in the
session's socket, but only the heartbeats consulted it, after three intervals.

**Fix.** After 1 s without an answer to a probe, the read has the session's gateway ping the peer and sample the socket (`ConfirmSilence`). A holder is given up once nothing has moved for 2 s, or for 5 s
if its kernel has not acknowledged the ping, plus twice TCP's estimate of the round trip. Any received segment, a draining send queue or a long round trip keeps the read waiting. The session itself is not closed sooner.

Real processes, with three gateways and four holders; one run of each:

| Holders | Before | 2 s in every case | Kept |
| --- | --- | --- | --- |
| Paused | 503 after 16.2 s | 4.5 s | 4.5 s |
| All packets dropped | 503 after 15.2 s | 4.3 s | 7.2 s |
| One, on 64 kbit/s, whose queue has just grown to 4 s | Served | **One read of three got 503** | 15 of 15 served |

A holder without power and one behind a new queue look alike until the first acknowledgement, so the former stays slower than in the fourth release, which failed both.

**Tests.** `TestUnreachableHoldersFailWithinSeconds`, whose mock now answers that check, `TestSilenceIsConfirmedOnlyForPausedPeer` on real sockets, and `TestEarlierSilenceFailsNoReadOfHolderBehindLongQueue`.

**Cost.** One new call between gateways. Where the session's gateway is of an earlier release or not on Linux, the read waits for the session's end, as before.
A queue that jumps from nothing to over 6 s between two heartbeats looks like a departure until TCP has measured it, so a read that has no other holder can get 503 in those seconds.
