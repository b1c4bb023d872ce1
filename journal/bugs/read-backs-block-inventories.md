# Long read-backs blocked inventories and audits

**Found by** a model tester.

**How it showed.** While a returned drive was read back, a deleted pack of that peer counted for over 18 minutes, and 64 such peers stopped every leave. A volume with 10% damage was read eight or nine times.

**Cause.** The read-back ran inside the inventory's task. Each damaged file that a suspect's read-back met queued another, in the slots of the random audits.

**Fix.** An inventory only queues the copies, which have their own task slots and go in turns of 32 MiB. A suspect's volume has one read-back, which ignores its own reports, in a further kind of slot.

**Tests.** `TestReadBackDelaysNoInventory`, `TestCopiesOfManyVolumesAreReadBackInTurns`, `TestDamagedVolumeIsReadBackOnce`.

**Cost.** One inventory after each turn. The damaged volume is sent 1.4 times.
