# Holes in packs still count toward the quota in two places

Open. Since `fb4fc075`, a delete punches a hole, which [frees quota without a compaction](../peer-disk-budgets.md). A model tester found two regressions on a real peer with 25 packs, after 50 of its 500 files of 50 kB were deleted. No copy was lost.

| Event | `67e65ec4` | Now | Cause | Smallest fix, not tried |
| --- | --- | --- | --- | --- |
| The quota is set to 22.4 MB, 1.5% below the use | 16 of 450 copies are handed over | 54 | `selectExcessVolumes` sums `PackBytes`, which includes holes. | Add `HoleBytes` to `VolumeUsage`, and subtract it. |
| The full peer restarts after `kill -9` | It writes 5 kB | 8.6 MB, to free 73 kB | Without a checkpoint section, `holeBytes` is 0 until the pack's holes are punched again. The store seems over its quota, so compactions are required, outside the budget. | Start `holeBytes` at the size minus the allocated bytes, or keep `isOverQuota` false while a pack awaits its first erasure. |

The old use was 0.8% lower, so the same quota was a smaller cut there.

**Tests.** `TestHolesAddNoExcessVolumes` and `TestFullStoreWithHolesCompactsNothingAfterCrash` are expected failures.
