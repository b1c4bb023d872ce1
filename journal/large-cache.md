# A disk cache of 2 TB

## Problem

The cache's policy is near the ideal, so only its size raises the hit rate. The [first design](disk-cache.md) had a file for each segment, and ended at 4 million, or 1 TB. With 500,000 sparse files, its start
took 11 µs and 222 bytes for each, although their inodes were in memory. For 2 TB that would be 85 s and 1.7 GB (*computed*), and far longer from a cold disk.

All figures are from a 32-vCPU Intel Xeon virtual machine that other jobs loaded. No real disk of that size was used.

## Layout

| Option | Result |
| --- | --- |
| A file for each segment, and a snapshot of the index | Not built. A crash needs the scan again, and a cold read also loads a directory block and an inode. |
| Slots in several size classes | Not built. Space cannot move between classes without copying. |
| **Slots of one size in eight sparse files, and a record of 16 bytes for each** | Holes make a short segment cheap. A record is only a hint, because the slot is authenticated, so nothing is synced. |

| CPU s/GB on ext4; on tmpfs | A file for each segment | Slots |
| --- | --- | --- |
| Read from the page cache | 0.23; 0.39 | 0.23; 0.34 |
| Write into new space | 0.52; 0.60 | 0.40; 0.48 |
| Replace a segment | 0.72; 0.69 | 0.36; 0.38 |

Open files also replace the budget of descriptors by which a response outlasted the removal of `cache/`. Shared files brought one new cost: after three adjacent slots, readahead read 3.6 times the bytes.
With `FADV_RANDOM` it reads 1.0 times.

The earlier cache is deleted at the upgrade. An import in the background would have had to follow the tombstones that arrive meanwhile.

## Index

| For 7.5 million segments | MB, *computed*; 783 measured in all |
| --- | --- |
| Go's map from 12 bytes of key to the slot | 300 |
| Entries, and the list from which victims are drawn | 210 |
| Frequency sketch | 268 |

None of it has pointers, so a collection takes 2.5 ms. Loading takes 5.8 to 7.5 s on one core. Choosing a victim takes 15 to 20 µs at this size, or 0.07 s for each GB that is offered.

The sketch was capped at 16 million counters, which is two for each segment of such a cache. *Simulated* with the real index, Zipf 0.9, a 5% cache of 8,192 segments, and an optimum of 63.9%:

| Counters for each segment | 2 | 4 | 8 | 16 | **32** | 64 | 256 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Hit rate, % | 53.2 | 55.5 | 58.0 | 60.5 | **62.2** | 62.8 | 63.2 |

So a larger index alone would have lost ten points. Counters now have one byte instead of four, and a large cache has at least 32 for each segment.

## Hashing

A whole file was hashed at each read above 8 MiB, and a photo again after each lookup, which in a large cache is nearly every disk hit. Each segment now has a note, in memory only, that it was part of a read with the
right SHA-256. A read from the disk now also skips the hash if all of its segments have one. A restart, a refetch and a range all leave segments without it.

| Cached download, alternately | `b2fc85d` | Now |
| --- | --- | --- |
| 64 MB over HTTPS, CPU s/GB | 3.3 | 1.5–2.4 |
| 1 GB, first byte, on four cores | 1.7–2.2 s | 0.44–0.64 s |

With several gateways, most blocks of a video come from other owners, so it is still hashed and spooled for each download.

| Rejected without building | Why |
| --- | --- |
| Send a cached video without reading it first | A damaged segment whose holders are absent would abort the response, where now it gets a 503. |
| Keep large responses in memory while that is free | At 1 GB/s, a gateway would have gigabytes of downloads in flight. Only a small benchmark would gain. |
| Decrypt from a mapping of the file, which saves a copy | A page fault on a slow disk would stop a processor, where a read only stops its thread. |
| Store the holders' ciphertext instead of sealing again | Sealing is 0.04 s/GB on the reference workload. |

## What remains

A [disk hit](#results-at-6941179f) costs 1.1 to 1.5 times nginx's. In one profile of 1.8 s/GB, the kernel took 0.73, decrypting the file 0.31, TLS's AES 0.24, copies 0.19, and everything else 0.33.
Authenticating the disk is a pass that nginx lacks, so the roofline is 1.3, which is nginx's own cost. A miss adds SHA-256 (0.7) and the peer link's TLS (0.3), which nginx's plain origin does not need.
On the reference workload the cache takes 0.5 s/GB, of which 0.44 is the kernel and AES.

## Results at 6941179f

```sh
tools/compare-nginx.sh --directory /dev/shm --duration 3s --warmup 500ms --large-files 200
```

Cells are one core's CPU seconds for each GB of 1.5 MiB files, in three runs at `6941179f` on a busy 32-vCPU Intel Xeon virtual machine. Disks are in memory, and nginx 1.22 reaches its origin over plain HTTP.
The target is at most nginx's cost.

| Read | HTTPS, HTTP/1.1 | Ratio to nginx | HTTP/2 | Ratio to nginx |
| --- | --- | --- | --- | --- |
| nginx's `proxy_cache`, hit | 1.12–1.35 | | 1.38–1.46 | |
| Holdfast, from memory | 0.86–1.07 | **0.76–0.86** | 1.09–1.14 | **0.78–0.80** |
| Holdfast, from disk | 1.39–1.84 | 1.24–1.47 | 1.60–1.91 | 1.11–1.34 |
| nginx, miss that it stores; without a cache | 2.59–3.12; 1.47–1.85 | | 2.80–2.91; 1.62–1.91 | |
| Holdfast, from peers, without a cache | 2.81–3.37 | 1.05–1.08; 1.66–1.91 | 3.26–3.54 | 1.12–1.22; 1.71–2.19 |

Only reads from memory meet it. The others also [authenticate the disk, or hash the file](#what-remains).
A [TLS handshake](http2.md#handshakes) takes 0.6 ms with a P-256 certificate, and 2.2 ms with RSA.

### Start with a full cache

The Go collector lets a gateway's heap reach twice its live data, which includes `--cache-bytes` and the disk cache's index, plus 64 MiB. With a large cache,
set `GOMEMLIMIT` to at least those two plus 2 GiB.

With a full disk cache of 2 TB, a gateway has 0.8 GB resident, and is healthy 9 s after its start. That was measured with a generated index of 7.5 million segments in the page cache, and sparse files.
`go test -run '^$' -bench OpenDisk -benchtime 1x ./internal/gateway/cache` repeats the loading, which is 6 s of it.
