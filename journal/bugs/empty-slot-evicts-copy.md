# The slot of an interrupted repair caused the removal of a copy

**Found by** `make check`, seed 14, at `b134eb9`: 200 violations of `no-deletion`. A returning expired peer removed copies that left three where the limit is four. The logs show that repairs had lost their peers 1.5 s earlier. That an empty slot caused these removals is inferred; a simulation shows the mechanism. A seed does not fix the timing, and seed 14 has since passed without the fix too. One such run, with added logging, showed the mechanism: a repair reserved 83 slots, found no link to its destination, and copies of all 83 files were evicted 2 s later.

**Cause.** A holder that departs with an empty slot keeps it, because a write may have reached it. Only a reachable copy can be evicted for the excess. The leader assumed such a write even for files that it never sent.

**Fix, for files that were not sent.** A gateway answers `CopyFiles` with `unsent_generations`, the files of which it did not send every part. The leader remembers the slots that it reserved for a transfer, until it makes the holder an upload's target or a batch ends without that report. Such a slot causes no eviction of a readable copy.

**Fix, for writes without a route.** A part is also unsent if every attempt of its call found no connection to the relay, or got the relay's answer that it has no link to the peer. Relays of earlier releases give the same answer. After such a failure the request starts no further append, and lets those in progress end, because a cancelled one counts as sent.

**Open, with no possible fix, once the last part was sent.** Two histories give every server the same messages:

| The destination stops | Copies after the return | An eviction | No eviction |
| --- | --- | --- | --- |
| Before it stores the file | At the limit | Leaves one below the limit | Is right |
| After it stores the file, before its answer | One over the limit | Is right | Breaks the copy limit, for up to `departure_timeout` |

Only the offline disk differs, so any rule is wrong in one row. The leader evicts, because that breaks neither promise: another copy is verified first, and the file stays readable. The opposite rule was tried. With empty slots never counted, at least 10 of 100 seeds of `TestRandomFaultsKeepPromisesAndConverge` broke the copy limit.

**Fix, for older slots and new leaders.** What one leader knew is now committed. At a transfer's end it frees the slots that were never sent to, even if their peer is offline.
An online holder's other empty slots, as after a lost copy or a missed upload, are fenced and freed unless a repair is due. Freeing those too was tried: repairs then left the volume's holders for new
peers, and four simulations of the copy limit lost their premise. `TestSlotOfUnsentFileCausesNoRemovalAfterElection` and `TestSlotOfLostCopyCausesNoRemoval` fail without the fix.

**What remains** needs the peer to depart before the fence: while a repair of the file is due or it has no reachable copy, or together with the loss of the gateway's answer or of the leader.
A write that was cancelled while it looked for a route also still counts as sent.

**Tests.** `TestSlotOfUnsentFileCausesNoRemoval`, `TestCopyReportsOnlyIncompleteFilesAsUnsent`, `TestCallWithoutRouteIsUnsent` and `TestCopyWithoutRouteReportsFilesAsUnsent` show the fixes. `TestCallThatReachedPeerIsNotUnsent`, `TestSlotOfUnsentFileCountsAfterUnconfirmedRetry` and `TestSlotOfUnsentFileCountsAfterUnconfirmedUpload` guard the limit. The table's rows are `TestSlotOfInterruptedRepairCausesNoRemoval`, expected to fail, and `TestSlotOfUnconfirmedRepairCountsTowardLimit`.
