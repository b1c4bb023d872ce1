# The slot of an interrupted repair caused the removal of a copy

**Found by** `make check`, seed 14, at `b134eb9`: 200 violations of `no-deletion`. A returning expired peer removed copies that left three where the limit is four. The logs show that repairs had lost their peers 1.5 s earlier. That an empty slot caused these removals is inferred; a simulation shows the mechanism.

**Cause.** A holder that departs with an empty slot keeps it, because a write may have reached it. Only a reachable copy can be evicted for the excess.

**Open.** No fix was tried, and no exemption was added. The leader cannot tell this history from one in which only the write's answer was lost, and in which the file is over the limit (`TestUnconfirmedRepairOfRestoredSlotCountsTowardLimit`). The limit comes before `floor`, and another copy is verified first. Left to try: let the gateway report a transfer of which it sent no complete file.

**Test.** `TestSlotOfInterruptedRepairCausesNoRemoval`, expected to fail.
