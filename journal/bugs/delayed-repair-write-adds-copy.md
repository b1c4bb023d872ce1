# A repair's delayed write added a copy above the floor

**Found by** the promise checker, on seed 14 of [`make check`](../make-check-after-bug-fixes.md), as one violation of `repair-storm`.

**How it showed.** Twelve files got a sixth copy, at a floor of three and a limit of six. The rule applied to one of them.

| Seconds | Event |
| --- | --- |
| 48.9 | The link between two gateways stalls, and eight peers are killed one after another. The files have one reachable copy. |
| 49.1 | A peer that has other files of their volume stores one more, and is killed. Its repair fails at 52.6. |
| 53.5, 60.5 | Two other repairs bring the files back to the floor. |
| 68.8 | The stall ends. The peers reconnect at 69.2, this one last. |
| 69.3 to 69.7 | It stores the twelve files, in its pack directly after the file of 49.1. |

**Cause.** A repair stages its files only on a new holder, and [checks the floor again before their activation](../../internal/coordinator/shardleader/README.md#repair). A write to an active holder is a copy at once.
Its slot stays taken while that peer is away, and the fence follows its return. So a write that a stalled link had held back was relayed to the restarted peer just before the fence.

That is inferred, because no log names a write. A new repair does not fit: three recorded holders were online, and the leader delivers no initial copy of a file that has `target` copies.
Scripts with that order of faults did not reproduce it in 40 runs of the unfixed programs, so none shows that the fix prevents it.

**Fix.** The leader gives each batch for an active holder that peer's boot ID, and the peer refuses an append for another boot.

**Cost.** A batch whose destination restarts before its first write fails, and is repeated. Two requests have a new field, which earlier gateways and peers ignore.

**Tests.** `TestRepairToActiveHolderNamesItsBoot`, `TestCopyNamesBootOfDestination` and `TestAppendForAnotherBootIsRefused` cover the leader, the gateway and the peer.

## Without a restart

A destination that was paused or cut off keeps its boot ID, so it still stored such a write, within the copy limit.

| Option | Result |
| --- | --- |
| A fencing token on each append | It allows 20 s, which is too long for the floor and too short for a slow source. |
| Staging on active holders | It writes each copy twice, and delays a last copy's first protection until the transfer ends. |
| An ID that changes with each outage, in the peer's health | The leader's value can be stale, and earlier gateways do not pass its changes on. |
| **The same ID, fetched before each batch** | Chosen |

A peer draws a new *contact ID* when no gateway's heartbeat has reached it for three intervals, which is when its leaders take it for offline and can no longer fence it.
Whichever request is read first after a pause notices the gap, so a buffered heartbeat cannot hide it. The ID travels in the field of the boot ID, which the peer still accepts from earlier leaders.

**Cost.** Each batch for an active holder takes one more round trip. That call also finds a destination that has just stopped before any slot counts as written, as in [seed 7](empty-slot-evicts-copy.md#three-groups-come-first).
Peers of earlier releases have no such ID.

**Tests.** `TestAppendFromBeforeOutageIsRefused` and `TestContactPeriodEndsOnlyWithOutage` cover the peer. `TestWriteThatOutlastsPauseOfDestinationAddsNoCopyAtFloor` covers the leader; its late write now passes the mock peer's check, which it used to bypass.
