# Public buckets and limited credentials

`--public-read` opened every bucket and hash, and any writer could delete everything. The measurements below used real processes on loopback,
on a shared 32-vCPU machine at a load average near 50. Only the chosen options were built; the others were rejected on paper.

## Closing a bucket on every gateway

| Option | Assessment |
| --- | --- |
| A list in the directory | A gateway that is cut off keeps its directory indefinitely. |
| A lookup for each request | Adds a coordinator round trip to cached reads. |
| The name leases, with a revocation | Closes in one round trip. But the 0.6 s lease is shorter than an election, so one in shard 0 would stall every public read, and each request for a private bucket would reach a coordinator. |
| A snapshot of all public buckets that is valid for 2 s; a change waits 2.2 s | Chosen. Coordinators need no new logic, and get at most four scans a second from each gateway. |

A scan reads every bucket record, deleted ones too, which would matter at tens of thousands of buckets. Deleting a public bucket and creating it
again within 2 s would have inherited the old snapshot, so such a creation waits too. A gateway that was paused during the close answered 403 to
its first request afterwards. With each of three coordinators paused in turn, no read failed, and the slowest took 0.48 s (0.47 s with a token).

Gateway CPU time for a cached 4 KiB read by name, in µs, from three alternating rounds of 1.5 s on 32 connections. Rates varied from 29,000 to
65,000 a second with the other jobs, so they show nothing, and a difference of a few percent would be invisible here.

| Read | Before | After |
| --- | --- | --- |
| HTTP API, token | 112, 107, 100 | 107, 110, 89 |
| HTTP API, token limited to the bucket | | 103, 111, 90 |
| HTTP API, anonymous | | 105, 109, 87 |
| S3 link | 117, 125, 95 | 122, 127, 104 |
| S3, anonymous | | 102, 105, 95 |

## Limits

Release 1 ignores unknown fields, so it would give a limited credential every bucket. A version check at creation would miss a gateway that starts later.
The limits are therefore an input of the secrets' derivation. A release 1 gateway in a new cluster answered 401 and `SignatureDoesNotMatch`.

Each endpoint checks the request's own bucket. The name store checks everything else in two functions, `Stat` and `changeName`, from an actor in the
context, so a new operation cannot omit a check of its source. A first version attached the actor with `Request.WithContext`; the copy
never received the body's trailers, which an existing test caught.

There is one flag for deletes and overwrites, because either destroys content. The client downloads by hash, to use block owners. Instead of a
second download path, it sends the name in a header, and the gateway checks that this name has that hash.

## Not solved: timing

An upload of 20 MB that another bucket already had took 0.10, 0.13 and 0.11 s, and one of new content 0.15, 0.17 and 0.16 s. At 4 KiB the ranges
overlapped. Home links will widen the gap. A delay would hide it only statistically, and writing a decoy would spend volunteers' bandwidth.
A real fix needs a file ID for each bucket, which gives up deduplication and copies without transfer between buckets.

## nginx

With `proxy_cache`, nginx drops `Range` and the conditions, and fetches the whole object. The example selected its cache, [since removed](bugs/proxy-joins-versions.md), through a `map`, so that
ranges passed with all of their headers. Chromium read a range with a preflight, drew a photo on a canvas and loaded a video from another origin,
through nginx and from both endpoints. `?v=3` on a public URL was refused at first, and is now ignored.

## Times with a limited credential

One run of each on `holdfast cluster up --peers 6 --target 3 --gateways 2 --coordinators 3`, over loopback, on a 32-vCPU virtual machine
shared with other jobs (load average about 50). The commands used a credential with `--bucket`.

| | 10,000 files of 4 KiB | One file of 500 MB |
| --- | --- | --- |
| `put --dry-run` of new files | 0.2 s | 0.6 s |
| `put` | 4.6 s | 3.5 s |
| `put --dry-run` of stored files, with the holders' proofs | 2.3 s | |
| `get`; anonymous for the large file | 2.8 s | 3.2 s |
