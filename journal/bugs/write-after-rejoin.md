# A write that arrived after a rejoin exceeded the copy limit

**Found by** the history checker, run by a model: 14 files had 6 copies at a limit of 5.

**Cause.** `CHANGE_REJOIN` freed the slots for which no copy was on record, without a fence. An append under the earlier placement
number that arrived after the return's inventory made a copy that no slot counted, until the next inventory.

**Fix.** At catalog version 3 the leader proposes `CHANGE_REJOIN_ALL_SLOTS`: the holder takes all its earlier slots. An excess evicts
the empty ones first, and that order is the fence. `CHANGE_REJOIN` keeps its effect, for old logs.

A second inventory was rejected, because the delay of a write has no bound.

**Tests.** `TestWriteDelayedPastRejoinStaysWithinLimit`, `TestRejoinTakesSlots`.

**Cost.** A holder that an inventory added gets a slot of every file of the volume, until the unused ones are evicted.
