# The eviction of a read-only holder's copy left a file below floor

**Found by** a model developer, with a model tester's script in which an expired holder returns with a read-only disk. No file stayed over the limit, but in two of four runs `fsck` reported `below_floor` and `few_groups`.

**Cause.** The leader probes a holder with an empty removal order before it commits an eviction. A read-only peer answered that, and then failed the real order.
Its copy no longer counted and kept its slot, so the leader evicted a second one.

**Fix.** A peer that knows its disk to be read-only fails the probe, so the leader evicts only another copy.

**Test.** `TestReadOnlyDiskFailsRemovalProbe`.

**Second fix.** A peer that had not written since its disk became read-only still answered the probe. The probe now makes an unsynced write. A peer of the third release lacks that, with the effect of `TestUnconfirmedRemovalOfSurplusCopyCausesNoSecondOne`.

**Cost.** None.
