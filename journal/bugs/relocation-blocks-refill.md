# A relocation kept the last stores from being refilled

**Found by** a model tester. The groups had moved to standalone stores, and the gateways had deleted their retired logs. The coordinators were killed and the standalone stores destroyed. `log-stores remove --confirm-destroyed` then never resumed the catalog.

**Cause.** A relocation has the leader's applied position, and its store refuses an earlier snapshot. Applies are not synced, so after the crash every voter's state preceded that position. The leader could not apply the entry again without a store, nor fill a store without the entry.

**Fix.** A relocation proves that its entry was applied. A leader whose log has that entry, with the same hash, applies it without the stores. An earlier position in the relocation would not do: the retired log can end after the last synced apply.

**Test.** `TestRetiredLogs/DeletedLogReplacesDestroyedStores`.

**Cost.** None.
