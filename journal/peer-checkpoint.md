# Starting a large peer on a slow disk

## Problem

A peer with 500 GB has about 330,000 copies in 2,000 packs, and starts once a day. Each pack's index costs four seeks: three
blocks and the index copy. The inventories of 84 shards loaded packs all at once, in the same disk queue as clients' reads.
`Locate` waited for every pack, and then searched each of them for each ID.

## Method

The real store had 1,976 packs of 167 files. Its disk was emulated: one queue, 10 ms for a seek, 120 MB/s, a page cache, free
inodes, and index blocks as far apart as with files of 1.5 MB. 84 inventories, a `Locate` and eight reads began at the start.
Each column is three alternating runs on a busy machine. No real rotating disk was used.
`TestStartWith300000FilesOnSlowDisk` counts the same work, and also charges for inodes.

| | 67e65ec4 | With a checkpoint | Without one (two runs) |
| --- | --- | --- | --- |
| `Open` | 1.4 s | 0.33 to 0.35 s | 0.07 s |
| Slowest read after that | 6.5 to 6.6 s | 0.10 s | 0.12 to 0.13 s |
| Every copy is listed | 86 s | 0.90 to 0.94 s | 106 s |
| Inventories over their 30 s | 83 of 84 | 0 | 0, but most are refused after 15 s and repeated |
| First `Locate` | 86 s | 0.4 s | 106 s |
| `Locate` of 512 IDs | 136 to 163 ms | 0.7 to 0.9 ms | |
| Heap | 21.9 MiB | 24.6 MiB | 24.6 MiB |

The last column is what the order of the loads gains by itself: one at a time, a shard's together, and reads beside them. It applies to
the first start after an upgrade or a move. It is 20 s slower, because the index copies' rewrites now get their turns during it.

## Options

| Option | Verdict |
| --- | --- |
| Load only the index copies, at one seek each | 20 s by computation, and an index copy may lag behind its pack. |
| Check each cached index against the pack's watermark | Exact, but also one seek for each pack. |
| Answer inventories as incomplete while loading | Leaders record every omitted copy as lost. |
| Restore the whole state from a checkpoint, and never load | A wrong offset in the cache would then overwrite or erase live bytes. |
| Trust size and modification time alone | A tombstone changes no size, FAT's clock has steps of 2 s, and a power loss can keep a record without its time. |
| Also compare the change time and the inode | A backup's `chmod`, a copy of the directory or a remount of exFAT would discard the cache. |
| Rewrite one file periodically | 21 MB for each delete. |
| **Append sections that only list copies, and invalidate each before its pack changes** | Chosen. It costs one more sync for a pack's first commit after a quiet minute. |

Size and time then guard only against other programs. The property test runs with a clock that never moves, so it checks the invalidation by itself.
Earlier releases invalidate nothing, so the file has a name that all five delete as temporary.

The attributes are read when a pack is listed, not in `Open`. Scattered inodes could otherwise delay the first read by 20 s.

A section cannot reveal a pack whose sectors became unreadable while the peer was off. Every pack is therefore still loaded in the background,
for half of the disk's time. Until then its copies are listed, as copies with damaged data are until a scrub. No removal relies on a listing.

## Locate

A map from ID to pack would take about 40 bytes for each copy, in every peer of a swarm. The sorted table takes 8, and only in a store that
has been searched. It is never updated: packs with new copies are searched directly, and the seventeenth causes a new table.

## What failed

- The first version took 170 s without a checkpoint. The scrubber had waited for the loads only as a side effect of its list of packs.
- A checksum of a section with the slots' own polynomial would be blind to their content, since each slot ends with its CRC. Sections use another.
- The property test first expected a section for every intact pack. After a torn commit, the watermark is exact only from the second load on.
- Without the invalidation before a rename, every test still passed, because the load after an activation also invalidates. One now kills the process between the two.
