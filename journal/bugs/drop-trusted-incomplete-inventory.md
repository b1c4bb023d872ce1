# A drop after an accepted loss trusted an incomplete inventory

**Found by** a model tester, from the code, and confirmed in the simulation.

**Symptom.** A leaving peer whose pack had read errors deleted that pack, with a copy of a file that `recover` had not recorded.

**Cause.** The check for unrecorded copies took their absence from the inventory as proof, although the peer had marked it as incomplete.

**Fix.** After an incomplete inventory, the leader lists that volume. It drops the holder only if the listing succeeds, is complete and has no unknown generation.

**Test.** `TestUnrecordedCopyOutlastsIncompleteInventory`.

**Cost.** A peer cannot leave a volume from before an accepted loss while that volume's pack is unreadable.
