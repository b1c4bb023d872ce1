# The disk cache

[Slots](large-cache.md) have since replaced the file for each segment.

**Problem.** The spool reserved a response's whole length, so two slow uploads blocked every large transfer. A retry started at zero, and
the aws CLI fetched 879 MB for a 500 MB file without finishing it. And a memory cache of 5% of the archive would be 15 TB.

| Question | Options | Choice |
| --- | --- | --- |
| Unit | Whole files; 1 MiB; 256 KiB | 256 KiB. A player's first range and a seek are one or two segments, and a video's start can stay without its rest. |
| Storage | A key-value store; a circular log; a file for each segment | Files. A store compacts, and so writes each byte several times. A log evicts in arrival order, and cannot pin a response in progress. Neither was built. |
| Integrity | Checksums; the peers' encrypted chunks | Encrypted chunks. AES-GCM binds each to its file and offset, so the cache needs no sync, journal or index file, and a stolen disk has no plaintext. |
| Deletes after a restart | A log of deletes; confirmation before use | Confirmation. The cache is content-addressed and says nothing about existence, so the catalog is asked first, as for any read. |
| Eviction | LRU; W-TinyLFU from a library; sampled frequency | Sampled frequency, because pins, retention and a cost for each segment did not fit the library, which the memory cache uses. |

Uploads keep a spool: their key derives from the hash, which is unknown until the last byte. It now takes space as the bytes arrive.

## Default clients

`tools/measure-media.py` ran real processes on loopback, with four holders limited to 10 Mbit/s, once for each row. A 500 MB file needs at least 100 s.

| Client | Seconds | Bytes from peers, over the file's |
| --- | --- | --- |
| `aws s3api get-object`; the same without caches | 103.3; 102.6 | 1.001; 1.000 |
| `aws s3 cp` | 101.4 | 1.000 |
| boto3 `get_object`; `download_file` | 103.3; 101.3 | 1.001; 1.000 |
| rclone | 102.1 | 1.000 |

**Wrong guess: a browser's player sends only open-ended ranges.** Chromium stopped at 0.44 s of a 500 MB MP4 file whose index is at its end.
Its HTTP cache had both ends, and asked for the gap as one closed range. The earlier tests had no trailing index, and missed that.

| Option | Result |
| --- | --- |
| Shorten a player's closed range if it has `If-Range` | The same stall: the cache also closes ranges without that header |
| Shorten each range of a player whose `User-Agent` has `Chrome/` | Chosen. It starts in 0.19 to 0.31 s and seeks in 0.06 to 0.14 s, without a stall. |
| The same for every browser | Not built: Safari's player sends closed ranges itself, and could not be tested |
| `Cache-Control: no-store` | Not built: each repeated viewing would reach the gateway |

FFmpeg 5.1 takes a short range for the end of the stream: it copied 2 MB of a 26 MB video, and exited with 0. mpv uses the same library with
`reconnect`, and plays to the end, as VLC does. FFmpeg's default `User-Agent` therefore gets the whole remainder.

Fifty simultaneous seeks on those four holders, whose viewers would need five times the uplinks, were answered in a median of 0.9 to 1.6 s.
The slowest took 9.2 to 13.5 s in three rounds. By the code, a late range yields to the read-ahead of the others.

## Damage

Overwritten, truncated, swapped and removed files, a removed or read-only directory, a full 10 MB tmpfs and a restart gave no wrong or short
answer in 141 reads. A file that was deleted while its gateway was down got 404, but its encrypted segments stayed until that read.

| Fault found by review | Fix |
| --- | --- |
| One failed fetch of a damaged segment aborted a response | Retries for 20 s |
| On a full disk, one download took all response memory, and photos got 503 | Downloads leave a sixteenth |
| 64 slow downloads took all window memory, which disabled read-ahead | Read-ahead uses response memory |
| An owner of release 1 refused a player's range, but fetched its read-ahead: 1.91 times the bytes | The gateway that serves a block reads it ahead: 1.09 times |
| On a stalled disk, each read-ahead blocked a thread | At most 512 wait |
| The check for space counted pinned segments as removable, and retained ones as not | It counts those without a pin |

## Uploads that read from peers

Proofs of possession left two paths that read a whole file back. These are seconds for 50 MB on four holders of 5 Mbit/s, with a cold cache.

| Path | Before | Change | After |
| --- | --- | --- | --- |
| `aws s3 cp`: the completion reads the parts | 22.2 and 25.7 | The receiving gateway retains each part on its disk | 1.1 to 1.4 in 13 runs; 4.5 in one |
| `put` under a second name: the gateway needs the MD5 | 25.2 | `put` sends the body instead of [attaching it](transfers.md#attaching-content-to-a-name) | 0.3 |

The slow run fetched about one part. The cause is unconfirmed; it followed an upload of equal parts, whose deletion also removes retained segments.
Sending the body costs the archivist's uplink what a first upload does. Trusting the client's MD5 would avoid that, but would leave an ETag unverified.
