# The slot of an interrupted repair caused the removal of a copy

**Found by** `make check`, seed 14, at `b134eb9`: 200 violations of `no-deletion`. A returning expired peer removed copies that left three where the limit is four. The logs show that repairs had lost their peers 1.5 s earlier. That an empty slot caused these removals is inferred; a simulation shows the mechanism. A seed does not fix the timing, and seed 14 has since passed without the fix too. One such run, with added logging, showed the mechanism: a repair reserved 83 slots, found no link to its destination, and copies of all 83 files were evicted 2 s later.

**Cause.** A holder that departs with an empty slot keeps it, because a write may have reached it. Only a reachable copy can be evicted for the excess. The leader assumed such a write even for files that it never sent.

**Fix, for files that were not sent.** A gateway answers `CopyFiles` with `unsent_generations`, the files of which it did not send every part. The leader remembers the slots that it reserved for a transfer, until it makes the holder an upload's target or a batch ends without that report. Such a slot causes no eviction of a readable copy.

**Fix, for writes without a route.** A part is also unsent if every attempt of its call found no connection to the relay, or got the relay's answer that it has no link to the peer. Relays of earlier releases give the same answer. After such a failure the request starts no further append, and lets those in progress end, because a cancelled one counts as sent.

**No rule is exact once the last part was sent.** Two histories give every server the same messages:

| The destination stops | Copies after the return | An eviction | No eviction |
| --- | --- | --- | --- |
| Before it stores the file | At the limit | Leaves one below the limit | Is right |
| After it stores the file, before its answer | One over the limit | Is right | Breaks the copy limit, for up to `departure_timeout` |

Only the offline disk differs, so any rule is wrong in one row. The leader evicted, [until a file was left with two copies](#three-groups-come-first), because that seemed to break neither promise: another copy is verified first, and the file stays readable. The opposite rule was tried. With empty slots never counted, at least 10 of 100 seeds of `TestRandomFaultsKeepPromisesAndConverge` broke the copy limit.

**Fix, for older slots and new leaders.** What one leader knew is now committed. At a transfer's end it frees the slots that were never sent to, even if their peer is offline.
An online holder's other empty slots, as after a lost copy or a missed upload, are fenced and freed unless a repair is due. Freeing those too was tried: repairs then left the volume's holders for new
peers, and four simulations of the copy limit lost their premise. `TestSlotOfUnsentFileCausesNoRemovalAfterElection` and `TestSlotOfLostCopyCausesNoRemoval` fail without the fix.

**What remains** needs the peer to depart before the fence: while a repair of the file is due or it has no reachable copy, or together with the loss of the gateway's answer or of the leader.
A write that was cancelled while it looked for a route also still counts as sent.

**Tests.** `TestSlotOfUnsentFileCausesNoRemoval`, `TestCopyReportsOnlyIncompleteFilesAsUnsent`, `TestCallWithoutRouteIsUnsent` and `TestCopyWithoutRouteReportsFilesAsUnsent` show the fixes. `TestCallThatReachedPeerIsNotUnsent`, `TestSlotOfUnsentFileCountsAfterUnconfirmedRetry` and `TestSlotOfUnsentFileCountsAfterUnconfirmedUpload` guard the limit. The table's rows are `TestSlotOfInterruptedRepairLeavesThreeGroups` and `TestSlotOfUnconfirmedRepairCountsTowardLimit`.

## Three groups come first

**Found by** `make check`, seed 7, at `67e65ec4`: with a limit of 3, a peer removed its copies of 13 files, which left two, and one reachable.

| Seconds | Event |
| --- | --- |
| 2.9 | Holder A is killed. The files keep B and C, so their repair may wait. |
| 23.9 to 24.4 | Six peers are killed in turn, first D and then B. |
| 25.7 | A returns, after its departure timeout. |
| 26.9 | C removes its copies. |
| 27 to 36 | Five peers with room are online, and the files' one reachable copy is not repaired. |
| 37.0 | D has restarted, and stores the files. |

No log survived. But a last copy waits only for a slot, so an offline peer had one without a copy, and D then filled it. That fits a repair that B's departure started just before D's was seen:
it expired A, reserved D's slots, and got no answer. A's return made four slots, of which only A's and C's were reachable.

That is the first row of the table above. The earlier choice said that the eviction breaks no promise, but it takes a file below the three churn groups of its acknowledgement, and leaves it no slot for a repair.
An unconfirmed removal had the same effect in *both* of its histories: the leader evicted a second copy, and the first holder removed its own at its return.

**Fix.** A copy is evicted for an excess only if the copies *on record* that remain fill the limit, or are at least three and keep the file's churn groups, up to three. Any other slot still blocks writes.

| Rule | Copies left by an empty slot | Copy limit with a filled slot |
| --- | --- | --- |
| Every slot counts (before) | The limit, less one for each such slot | Holds |
| No unconfirmed slot counts | The limit | Broken in at least 10 of 100 simulated seeds |
| It counts only above three groups (chosen) | Three groups | Holds unless the file would keep fewer than three groups on record |

**Cost.** In that last case the file is over the limit until the unconfirmed holder returns or expires. With the default limit of 12, it takes ten unconfirmed slots, or that each reachable copy is alone in one of three groups.
The holder must stop between its sync and its answer, whereas the empty slot needs only a departure that the leader has yet to see.

**Tests.** `TestSlotOfInterruptedRepairLeavesThreeGroups` and `TestUnconfirmedRemovalOfSurplusCopyLeavesThreeGroups` fail without the fix; they replace two that accepted the loss of a copy.
The four tests of a filled slot required the eviction at a limit of 3. They now require it at a limit of 4, and at 3 that the excess ends with the holder's return.

The first version required three groups even of a file that had two, and so kept ten copies at a limit of nine; `TestUnconfirmedCopyCountsTowardLimitOfFileInTwoGroups` covers that.
That, and the cost above, broke the random fault simulation's copy limit in 2 of 150 new seeds, whose network loses one answer in forty. Its oracle now allows exactly that cost. The promise checker has no such exemption.
