# Transfers from the command line

## Problem

The client could put and get one file by hash, and a 5 GB put and get each took about 29 s. Archivists have directories, names,
slow links and interruptions. [The last section](#beside-rclone-and-the-aws-cli) has the comparison with rclone and the aws CLI, and its setup: real processes, 12 peers,
three copies, tmpfs, loopback, 12 cores. The load average fell from 140 to 50 during the runs, so compare within a row only.

## Large downloads: the worst gap

A gateway verifies a whole response before its first byte. One GET of 2 GB therefore ran in sequence: fetch into the gateway's spool,
then send, hash and write. That was no faster than rclone through S3 (7.1 to 8.4 s), which requests ranges.

| 2 GB by hash, alternating | One GET | Eight ranges of 4 MiB | Put, hashing first | Put, hashing concurrently |
| --- | --- | --- | --- | --- |
| Round 1 | 13.3 s | 7.0 s | 17.0 s | 16.0 s |
| Round 2 | 8.1 s | 3.6 s | 10.4 s | 10.5 s |
| Round 3 | 7.3 s | 3.1 s | 9.7 s | 8.0 s |

Ranges stay in the gateway's memory, and overlap with hashing and writing. They cost the client 80 to 97 MB instead of 18 MB, and one
more request for the size. They are written in order, so a partial file is always a prefix: its length is the whole resume state, and
the final hash covers the old bytes too. Writing ranges at their offsets would need a record of holes and a second pass to hash.
Other range sizes and windows were not tried. The background sync every 64 MiB has no effect on tmpfs, so its gain is unmeasured.

## Large uploads: mostly not the client

Wrong guess: that hashing before sending explained the slow put. Overlapping the two gained between nothing and 1.7 s (table above). The client
uses 3.3 to 3.9 s of CPU in total. A raw `sendfile` without any client work took 5.0 s to send and then 6.9 s until the answer by hash, and 5.6 s and
11.0 s by name (one run each). The gateway cannot seal before it knows the hash, so those two phases are sequential by design. They remain the gap.

A named put still hashes first. The hash decides whether to skip the file or attach it, and lets the gateway refuse to commit other bytes.
A trailer could do the last, but needs a chunked body of unknown size and a proxy that forwards trailers. Hashing first delayed the refusal of an oversized
file, so the client asks `/v1/limits` from 256 MiB. The gateway computes the ETag's MD5 on a second goroutine; that gain was not measured alone.

An interrupted upload restarts its file. S3 multipart could resume, but writes every byte to the volunteers twice.

## A paused gateway

With one of two gateways stopped by SIGSTOP during a put of 10,000 files (3.8 s for the first, undisturbed put), each request to it waits 6 s for its probe.
The client therefore avoids a failed gateway for 30 s. The first version drew again from the shared round-robin counter, so concurrent
callers could draw the failed gateway twice: 21.2, 19.7 and 21.3 s. One draw and a local scan: 11.6, 10.5 and 12.0 s.

## Attaching content to a name

Adding a reference to a known hash takes one commit, but would acknowledge a file that may have one reachable copy, after which the archivist deletes
the original. Its MD5 is also unknown. The gateway instead reads the file from the peers and stores it as an upload, which verifies or
replaces copies. That saves the client's uplink, not time on a fast link. `cp` only adds a reference, since it promises no more than its source had.

## Not losing data

- Replacing different content needs `--overwrite`, because there are no versions. The gateway treats equal content as no conflict; `If-None-Match: *`
  would fail a retry whose first response was lost.
- A move by copy and `If-Match` delete loses data: `mv a b` and `mv b a` with equal content both see the expected ETag and both delete. The gateway deletes
  only the version that it read, and always rewrites the destination.
- Refusing every pair of keys that differ in case would refuse valid trees on Linux. Such keys are instead fetched one after the other, and the
  filesystem decides: the second fails if its path is the first one's file. The test simulates that with a hard link; no case-insensitive filesystem was run.
- `os.Root` keeps paths inside the output directory but follows links within it, which would let one key overwrite another. Each directory is also checked with `Lstat`.
- `put DIRECTORY` without a destination could print hashes, but nothing could then restore the tree or skip finished files. It uses the bucket `archive`.

mpb and its dependencies add 14 KB of allocations to the start of every role (`GODEBUG=inittrace=1`).

## Beside rclone and the aws CLI

Wall time in seconds, as the range of three runs; the aws CLI ran twice, and once for the 10,000 files. Each tool had a fresh
`holdfast cluster up --peers 12 --target 3`, and every fetched byte was compared. Client and cluster shared 12 cores of a 32-vCPU
AMD EPYC virtual machine with other jobs (load average 50 to 140). All files were in memory (tmpfs) and the network was loopback, so
this shows the software's cost; real transfers are limited by the links.

| | `holdfast put`, `get` | `rclone copyto` 1.73 | The same, `--transfers 64 --checkers 64` | `aws s3 cp` or `sync` 2.36 |
| --- | --- | --- | --- | --- |
| Store one 4 KiB file | 0.03 to 0.05 | 0.09 to 0.19 | | 0.92 to 0.95 |
| Fetch it | 0.02 to 0.04 | 0.09 to 0.20 | | 0.92 to 0.96 |
| Store 10,000 files of 4 KiB | 1.9 to 7.6 | 12.9 to 20.8 | 3.5 to 4.8 | 102 |
| Store them again, unchanged; only `put` has the holders prove their copies | 2.7 to 4.7 | 1.6 to 2.0 | 1.0 to 1.2 | 2.7 |
| Fetch them | 1.5 to 2.6 | 6.7 to 8.4 | 1.9 to 2.3 | 68 |
| Store one 2 GB file | 10.8 to 19.1 | 16.8 to 18.9 | | 13.6 to 25.1 |
| Fetch it | 3.2 to 5.9 | 7.1 to 8.4 | | 7.2 to 9.2 |

### Listings and a large object through S3

These figures are from a 32-vCPU AMD EPYC virtual machine, shared with other
jobs (load average about 90), over loopback.

| Measurement | Result |
| --- | --- |
| Page of 1,000 among a million keys in 4 shards, with the client's parsing | Median 30 ms, slowest 158 ms; first 25 ms, last 46 ms |
| The 1,000 common prefixes of those keys | 41 ms |
| `aws s3 cp --cli-read-timeout 10` of 2 GiB, with `--peers 6 --target 3` | 57 s |
| `aws s3 mv` of that object | 2.2 s |

The listing figures come from `go test ./internal/e2e -v -run ManyKeys -list-key-count 1000000`, whose names have no files.
