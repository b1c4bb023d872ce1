# An owed copy to a slow downlink kept a file at one copy

**Found by** a model tester, with one peer at 1 Mbit/s.

**Symptom.** Six of seven holders left while the leader sent that peer its owed copy of a 60 MiB file. No repair began for the 90 s of the test, beside four idle peers.

**Cause.** A volume had one transfer at a time, and an owed copy postponed a repair however long it took.

**Fix.** A completion, release or reconstruction that has run for a minute no longer blocks a repair of its volume. Owed copies then stop counting, and their holders are not the repair's
destination. The slow transfer goes on, because cancelling it would discard a large file's progress.

A second model tester found two gaps. Owed copies that waited behind 64 slow deliveries never became overdue, so the minute now also runs from when a file below `floor` is owed.
Fast holders that were owed the file were excluded even if no other peer could take it, and are now the last choice.

A repair that is itself slow has [its own entry](slow-repair-destination.md).

**Tests.** `TestSlowDeliveryOfOwedCopyDoesNotBlockRepair`, `TestOwedCopiesThatWaitForTaskSlotDoNotBlockRepair`, `TestRepairBesideSlowDeliveryUsesOwedHoldersIfNoOtherPeerExists`.

**Cost.** A file below `floor` can be repaired although an owed copy would have arrived later. Both transfers may share one source.
