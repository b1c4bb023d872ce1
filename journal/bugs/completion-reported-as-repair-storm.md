# A wiped holder got an initial copy again above the floor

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
- A script with that order of faults, on real processes, broke `floor` 55 times in one run. With the fix it broke no rule.

**A wrong first answer.** `556427d1` gave the checker an exemption, because the leader cannot tell this copy from one that never arrived. But the gateway could: it had the report, and dropped it.
[Promise 4](../../docs/design.md#promises) permits only a file's first `target` copies at or above the floor, and this was the ninth. The exemption is gone.

**Fix.** A gateway keeps the report of a stored copy until a leader has it, and marks it as late after three attempts. It still drops reports of damage, which the next read repeats.
A late report can follow the inventory of the emptied disk, and would then record a copy that does not exist. So the leader applies it only to a copy that is still undelivered, and then takes that peer's inventory again.

**Cost.** After an outage, each shard takes one more inventory of the peers in late reports. During one, a gateway holds up to 16,384 reports for each shard, and keeps calling twice a second.
Reports have a new field. A coordinator of the fourth release ignores it, so during an upgrade it can list a copy of a wiped peer until that peer's hourly inventory.

**Tests.** The planted bug `CopyReportsAreDropped` is the script above. `TestOnlyReportsOfStoredCopiesOutlastOutage`, `TestWipedHolderGetsNoReportedInitialCopyAgain` and `TestLateReportRestoresNoCorruptCopy` cover the two sides.
`TestRules/WipedCopyIsReplaced` requires that the checker reports seed 19's history.

## A report that ends with its gateway

If the gateway crashes or is cut off before its report, and the holder loses the copy before the leader's next inventory or delivery, the leader delivered it again. The checker would report that.

No fix covers every such loss. Take two runs in which the gateway crashes after the acknowledgement, and the peer restarts on the disk that it had before the upload. In one the write had arrived, and in the other it had not.
Every surviving state is equal in both. The second needs the delivery to complete its first `target` copies, and the first forbids it.

**Fix.** An inventory that shows a lost copy also cancels the peer's unlisted, undelivered copies in that shard. They are treated like its other losses, and replaced only below `floor`.
This was first rejected, because it also cancels copies that never arrived. But those files end with one copy less, exactly like the other files on that disk, and only uploads of the last seconds are affected.

A disk that shows no other loss still gets the copy, since it looks like a new peer's, or like one that the write never reached. That completes the file's `target`, and never exceeds it.

**Tests.** `TestWipedHolderGetsNoUnreportedInitialCopyAgain` fails without the fix. As an expected failure it had a holder without any other file; it now has one earlier file, where seed 19's had 258.
The former set-up [remains an expected failure](wiped-holder-gets-copy-again.md).
