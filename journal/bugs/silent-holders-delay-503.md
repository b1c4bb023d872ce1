# A read of silent holders got its 503 only after 15 seconds

**Found by** a model tester, who paused all holders of a file. The 503 came after 14.4 s, and with the fourth release after 4.1 s.

**Cause.** Since [a fix for holders behind long queues](slow-queued-holder-gets-503.md), a read waited for a silent holder while that had a session. The evidence that tells a queue from a departure is in the
session's socket, but only the heartbeats consulted it, after three intervals.

**Fix, for paused holders.** After 1 s without an answer to a probe, the read has the session's gateway ping the peer and sample the socket (`ConfirmSilence`). If the peer's kernel acknowledges everything promptly and
nothing arrives for 2 s, the network works and the process does not. Only a read that has received nothing, and is no download or later range, then gives that holder up. On real processes its 503 came after 4.5 s instead of 16.2 s.

**Failed attempts, for holders without power or network.** Both gave up any read, also after a time without an acknowledgement.

| That time | 503 with all packets dropped; 15.2 s before | What it broke |
| --- | --- | --- |
| 2 s | 4.3 s | One read of three, of a holder on 64 kbit/s whose queue had just grown to 4 s |
| 5 s | 7.2 s | A model tester's downloads, after an outage of 3.5 to 5.5 s. TCP retransmits at 3.0 and 6.2 s, so the 503 came after the network was back. A holder's pause of 4 s failed them too. |

A missing acknowledgement does not tell a departure from an outage or a queue, so any shorter wait fails reads that would have succeeded. Those reads wait for the session's end.

**Tests.** `TestUnreachableHoldersFailWithinSeconds`, whose mock now answers that check, `TestSilenceIsConfirmedOnlyForPausedPeer` on real sockets, `TestPauseIsConfirmedOnlyWhileNetworkWorks`,
`TestBegunReadOutlastsPauseOfItsHolder` and `TestEarlierSilenceFailsNoReadOfHolderBehindLongQueue`.

**Cost.** One new call between gateways. A new read of holders that all pause for over 3 s gets 503, as in the fourth release. Where the session's gateway is of an earlier release or not on Linux, it waits for the session's end.
