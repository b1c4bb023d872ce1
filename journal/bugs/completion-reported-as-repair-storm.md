# The checker reports the completion of an upload as a repair storm

**Found by** the promise checker, once, on seed 19 of [21 short seeds](../checker.md#short-seeds-after-the-fixes-of-references-and-takedowns).

**How it showed.** A wiped peer got its copy back while seven copies were reachable. The floor was six, and the target eight.

| Seconds | Event |
| --- | --- |
| 17.44 to 17.75 | The peer's copy appears, as one of the last two of eight. |
| 17.738 | The upload is acknowledged. |
| 17.773 | Two of three coordinators are paused, and then wiped. All three are killed at 19.9. |
| 21.1 | The peer loses its disk. |
| 21.6 | The shards have leaders again. |
| 27.2 | The peer returns. |
| 29.83 to 30.13 | It has the file again. |

**Cause.** An upload commits once its copies span three churn groups, and the catalog records the others as undelivered. The gateway reports those later, in batches 200 ms apart, and drops a batch after three attempts.
A lost report leaves the correction to an inventory, but this disk was empty before the next one. So the new leader knew of seven copies and an undelivered one, and delivered that after `completionDelay`.

No log names a copy's state, so the lost report is inferred. Two observations support it:

- The peer lost 258 files, and got four back in the 12 s after its return. Two returned during repeated uploads. The other two returned together at 30.1, and their first copies are both from the last sample before the pause. A repair above the floor would not select those.
- `TestWipedHolderGetsOnlyUnreportedInitialCopyAgain` replays the order on a shard's leader. The holder gets an unreported copy again, and not a reported one.

**The checker is wrong.** [Promise 4](../../docs/design.md#promises) permits a file's first `target` copies at or above the floor. The leader cannot tell this copy from one that never arrived, and the file never had more than eight.
`checkFloor` counts every copy that a disk has shown, so it took this one for the ninth. It permits late initial copies only if a fault overlaps the request, and this fault began 35 ms after it.

**Fix.** `checkFloor` does not count a copy that repeats the same peer's initial copy, if a server failed before that one's report was due, and a disk fault destroyed it before the server's recovery.

Two changes of the product were considered and not made. Cancelling a wiped holder's undelivered copies needs proof of the wipe, which a volume with no other recorded copy does not give.
Repeating a report until it succeeds lets it arrive after an inventory of the empty disk, and record a copy that does not exist.

**Cost.** It is a new exemption of the checker: in that order of faults, a needless copy to the wiped peer would pass.

**Test.** `TestRules/UnreportedCopyIsDeliveredAgain` fails without it. Its three neighbours show that another recipient, a later outage and a later wipe are still violations.
