# Gateways refused reads while nothing was saturated

**Found by** a run at the archive's size.

**Symptom.** Up to 10 in 10,000 reads missed without a fault, mostly with 503, while the gateways were a third idle.

**Cause.** With over 2,048 reads in flight, a wait of 0.4 s counted as an overload, and slow holders lowered a limit on all reads. We infer that from the code and from the bursts in which the misses came.

**Fix.** [A new design](../admission-by-queue.md): reads in flight count for nothing, a pause of the host is worked off, and a read is judged only by its own holders and by the delay that nearly all peers share.

**Tests.** `TestReadsOfSlowHoldersGetNoReadRefused`, `TestPauseOfTheHostIsWorkedOffWithoutRefusals`, `TestSlowHolderGetsNoReadDroppedAtBusyGateway` and `TestSlowHoldersAreNoCongestedNetwork`.

**Cost.** A real overload of a busy gateway makes reads late for 2 to 3 s before it refuses any.
