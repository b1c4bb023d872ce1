# Bounding a peer's compactions and scrubs

## Compaction

From 90% of its quota, a peer compacted a pack for any garbage, and uploads fill each peer to exactly that point. A model tester removed one file of
1.5 MB from each of three packs of 250 MB. That wrote nothing at 80% of the quota, and 743 MB at 91%: 165 times the removed bytes. At ten scattered deletes a second,
each online peer would rewrite about 100 GB a day. Packs up to 32 MiB were rewritten for any garbage at any use, and larger ones at 16 times their garbage.

The same removal now writes under 0.05 MB at both levels. `TestFullStoreWritesAtMostTenTimesWhatItFrees` removes half of a full store's files in
random order and refills it, and checks the ratio after each removal, with and without holes.

| Change | Gain | Cost |
| --- | --- | --- |
| Compact from 1/8 of garbage | At most 7 copied bytes for each freed one, and 1 for the erasure where there are no holes | Without holes, up to 1/8 of a pack stays unused; half of that on average, by computation. |
| A hole frees quota | On Linux a removal frees its space within a second, without a compaction. | The packs' lengths can exceed the quota by 1/7, and by more while the budget is spent. A file system that reports a hole but keeps its blocks exceeds it too. |
| A budget of 1/32 of the stored bytes a day, most garbage first | A mass delete rewrites at most 16 GB a day of 500. | Without holes, its space can take weeks to return. Dropped volumes return at once. |
| The checkpoint records that garbage is erased | A start no longer reads all garbage again, which without holes could now be 60 GB. | A sync of that pack. |

| Rejected | Why |
| --- | --- |
| A ratio of 9, the most that the target of 10 seems to allow | The erasure and the index copy come on top. |
| Compact packs up to 256 KiB for any garbage, as at first | A volume of small files then wrote 40 times what it freed. Only a whole store of up to 1 MiB is exempt. |
| Never compact a pack with holes | A move or a backup fills them, so the lengths must stay bounded. |
| Reuse the gaps for new extents | A pack is one volume, and most volumes are closed. Recovery also relies on offsets that are never reused. |
| Compact any garbage above the quota | Tombstones take a full peer there. Only an excess beyond their reserve counts, as after a lowered quota. |
| Keep a compaction's output within the quota | A peer at 100% without holes could never free anything. As before, one pack's live data is allowed beyond it. |

## Scrub

Each start began a pass in random order at 4 MiB/s. 500 GB take 33 hours, so no pass ended, a session of 6 hours read 90 GB, and the disk never spun down.

The scrubber now saves its position every 16 MiB, and reads 1/30 of the stored bytes a day: 66 minutes for 500 GB. A peer that is online that long each day
verifies every byte once a month. Random passes read a given byte about every 6 days on average, but with no bound. Audits and reads are unchanged.

- The position is a generation and an offset in its file. An offset in the pack would skip files after a compaction.
- The order is a cycle, and each process makes whole rounds from the saved position. So no end of a pass is stored, and a small peer still checks everything after each start.
- A time for each pack was the first idea. It cannot continue inside a large video, and needs a record for each of 2,000 packs.
- The budgets are periods of 24 hours on the wall clock, which also passes while the computer is off. A token bucket would wake the disk for each refill.
