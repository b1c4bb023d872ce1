# A history check of takedowns, S3 versions and catalog outages

## Problem

The location index, the faster election, takedowns, S3's versions, streams, retried uploads and limited credentials had only their authors' tests.
A model that wrote none of that code listed their promises from the manual, and tried to break them on the unchanged programs.

## Method

Each node was a real process in its own network namespace, with the default retention: 8 or 14 peers, 2 to 5 gateways, and 3 or 5 coordinators. They shared 8 vCPUs of a busy machine.
For up to 170 s, about 100 clients recorded every request, while nodes were killed, stopped, paused, partitioned and throttled, or got old or empty disks, and the catalog was restored.
A checker then compared the record, and samples of the peers' disks, with the promises. The scripts are not part of this repository.

| Promise | Rule that was added |
| --- | --- |
| A takedown | Once it has a receipt, no route accepts the content. Once it is complete, no gateway serves or lists it, and the disks drop it. The receipt has every acknowledged name, and other content stays. Ten kinds of write race with it. |
| A lift | No name returns, no write is refused, and a later upload stays readable. |
| S3's versions, markers, tags and forms | Each key has one writer, whose reads and paged listings must follow a model of the stack of versions. |
| Reads in a catalog outage | Deleted files are not served, and live ones get no 404, nor a 503 while a holder is reachable. Old files are read too, so that locations are not cached. |
| Streams and the drain | Every received byte is right. A running gateway aborts a stream only after 20 s, and a stopping one truncates no response. |
| The change feed and `du` | A copy of the bucket that is built from the feed equals the final listing, and so do the counters. |

One falsified record for each rule made that rule fail. Directed scenarios covered what random faults rarely reach.

## Results

On eight builds, 15 histories with 882,000 requests and 760 faults broke no promise. Eleven of them had the rules of takedowns and versions, and nine also those of lifts and the feed. They had 436 complete takedowns, and 7,000 checked reads within catalog outages.
One history failed at first through an error of the checker, which did not learn the version ID of a write without an answer.

All five finds came from reading the code, and were then shown by a scenario. Each scenario passes since its fix.

| Find | Cause | Runs that failed |
| --- | --- | --- |
| A retried upload was acknowledged with one intact copy, after damage to the others. | The copies that it took over got the proof of a new copy, which covers 64 bytes. | 4 of 4 |
| Six uploads of one 400 kB file used 2.4 MB of a 1 MB quota. | Equal content was not charged, although each write retained a version. | 2 of 2 |
| In a bucket with a quota, deleting the previous upload's version ID destroyed the only object. | The first fix of the previous row gave equal uploads one ID, which [the design](s3-versions.md) had rejected for this reason. | 2 of 2; not without a quota |
| The same with an append-only writer, without a quota | Its repeated upload was applied as a renewal of the current version. | 2 of 2; not with a read-write one |
| With a limit of 5, files counted 9 copies, and stayed at one reachable copy without a repair. | After a coordinator's restart, a crashed gateway postponed expiry by 7 days, also for peers that had already expired. | 3 of 3; not with either fault alone |

Eight more histories, on the last two builds, brought the total to 1.35 million requests and 1,137 faults, without lost data or wrong bytes. One failed on a sixth find: an undelete that overlapped a takedown answered 503 in place of 451,
in 12 of 60 attempts of its scenario, and in none since its fix. The run's script had hidden that failure by losing an exit code; the earlier runs had no failure to hide.

These scenarios found nothing:

- Deletes, takedowns and uploads until the moment at which all coordinators fail, with a holder that missed them; an index that a partition had left behind.
- A retried upload after a wipe or a kill of its holders, a delete, a takedown, a lift, or a restart of the coordinator.
- A drain, an outage or the loss of all peers during a stream, and a drain during the download page's transfer. 400 clients on saturated uplinks got whole bodies or a 503.
- A volunteer's move with kills at random moments; interrupted repairs of a large file, which was then read from each new copy alone.
- An upgrade from the third release with a takedown and changes during the indexing of 6,000 names; a damaged backup; empty log stores.
- Over HTTP/2, a drain during a stream, a download and an upload; aborted streams, which curl reports as errors. A raised `target`.
- An expiring credential with a prefix on every route; truncated forms; pages of versions while they are purged.

## Wrong guesses

- The location index seemed the likeliest cause of a wrong answer. But a gateway that is cut off from the leader confirms no delete, so its old index never meets a 204.
- A file that stayed at two reachable copies looked like a stalled repair. It stayed there without any fault too, because the last slot is reserved.
- The retried upload failed in only 2 of 7 runs at first. The throttled upload had gone to more peers than the scenario damaged.

## Not covered

Unsynced writes, clock jumps, the expiry of versions, read errors that pass, and HTTP/2 under load. The peers' updates, the file browser's scripts, `find` and `verify` were only read.
