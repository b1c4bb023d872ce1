# Pack format

## Problem

A peer must acknowledge only durable files, accept parts in any order, and start without scanning data. Operators of
similar systems report slow start-up scans and peers that cannot delete on a full disk.
[The specification](../internal/peer/pack/README.md) describes the result. All numbers are from one shared, loaded 32-core VM with ext4.

## Where the index lives

| Option | Verdict |
| --- | --- |
| Length-prefixed records, scanned at start | Not built. One seek per file, and a hole or a damaged length hides every later record. |
| An index file beside the pack | Not built. Two syncs per commit, and compaction would have to replace two files atomically. |
| Chained blocks of fixed slots inside the pack | Chosen. One sync, one rename, and a bad slot hides no other. |

Opening 300,000 files in 1,500 packs takes 0.20 to 0.23 s from the page cache, with 78 bytes of heap per file.
A cold start on a rotating disk is not measured; that case needs three reads per pack.

## One sync or two

Syncing the data before writing its record needs no verification at start. The alternative syncs both at once, and
verifies the records above a watermark that is written after the sync. Both were timed alternately with
`BenchmarkAppend -cpu 1 -benchtime 1500x`; the two-sync variant was an extra `Sync` at the top of `syncRecords`.

| Microseconds per 16 KiB file, three runs | 1 writer | 32 writers |
| --- | --- | --- |
| One sync | 1,423; 1,208; 981 | 268; 174; 172 |
| Two syncs | 2,289; 1,392; 2,404 | 372; 179; 204 |

One sync won every pair, with much noise. The watermark is needed in either design: after a kill, a record can be in the
page cache only, and without the watermark start-up would have to sync every pack before listing its inventory.

## Reclaiming space

Compaction alone needs free space, and rewrites 256 MB to free one file. Hole punching alone is not portable and leaves
the file's length unchanged. The store does both. With 40 peer processes, 40 files of 3 MB occupied 961 MB of packs,
and 0.7 MB 11 s after their deletion.

## What the tests found

The power-loss model showed that replay and live state could differ. Replay applied a drop before merging records, so a
tombstone that a newer generation had superseded came back. No data was at risk; replay now merges first.

## Process footprint

With 40 peers and two gateways, the median peer had 5.4 MiB of anonymous memory and 7 threads when idle, 10.6 MiB
(at most 12.9) right after the 3 MB uploads and reads, and 6.0 MiB 11 s later. Resident size is 22 MiB higher, which is
the executable, shared between processes.

The first version probed the directory on every ping and gave each link a periodic silence timer. With two gateways
pinging once a second, an idle peer used 1.89, 1.50 and 1.69 ms of CPU per second. Probing at most every 2 s and
postponing the timer on each ping gave 1.43, 1.30 and 1.33 ms in a cluster that ran at the same time. The two changes
were not measured separately, and the remainder was not profiled.

## Loading indexes on demand

Reading every index before serving looked quick: 0.2 s for 300,000 files from the page cache. On a modeled slow disk (15 ms per
operation, 20 MiB/s) with the archive's 1,760 volumes per 300,000 files, it is 8,806 operations and 76 MB, or 136 s. The store now
reads 32 indexes at start, and any other when a request needs it: 2.6 s to the first read, not counting the background reader's
competing seeks. The cost is that a peer takes no new files until all are read, because its used quota is unknown.

## Benchmarks

AMD EPYC virtual machine, ext4, shared with other work; ranges of three runs of
`go test -run '^$' -bench . -cpu 2 -count 3 ./internal/peer/pack`. The appends omit the sync of the index copy, which has not been measured.

| Case | Result |
| --- | --- |
| Open 300,000 files in 1,500 packs, from the page cache | 0.20 to 0.23 s; 78 bytes of heap per file |
| Append 16 KiB files, 2 writers | 600 to 840 files/s |
| Append 16 KiB files, 64 writers | 8,700 to 11,800 files/s |
