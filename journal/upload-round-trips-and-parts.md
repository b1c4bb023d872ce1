# The proof's round trip, the copies of parts, and small uploads

## The proof of a new copy

A peer's confirmation counts only with the proof of 64 random bytes. Asking for it afterwards cost a round trip: the median upload of the main job rose from 116 ms in `ba8cc53` to 189 ms in `b2fc85d`.

| Option | Decision |
| --- | --- |
| Send `Prove` right behind the last part, and let the peer hold it until the file is synced | Not built. It needs a wait on the peer, and leaves one call for each file of a shared append. |
| Put the challenge in the last appends, and the digest in the confirmation | Built. A small upload needs 8 calls to peers instead of 16. |

The parts of a window arrive in any order, so the last three carry the challenge. A confirmation without a digest, from an earlier release or after a read error, is followed by `Prove` as before.
The peer still reads the range from its synced pack, so the proof finds the same faults. A modified program had to keep the bytes for one round trip, and now need not; neither stops it, and audits find both.
[The main job](browser-runs.md#results-at-cfd084f0) has the median.

## Parts of multipart uploads

Parts got eight copies, and the object eight more.

| Option | Decision |
| --- | --- |
| Volumes for parts, with a target of 3 | Rejected. Equal content is stored once, so a part can become a lasting file, and copies never move. |
| Keep the parts as the object | Rejected. A file is addressed and encrypted by the hash of its whole content. |
| Write three copies into an ordinary volume, and defer the delivery of the other five | Built. Slots, limits and repair stay as they are. |

The deferral is in the leader's memory. It ends when any other upload or reference names the file, after six hours, or with the term, and does not apply to a part at risk or in a volume with a leaving holder.
Every end only starts the ordinary delivery, which uses peers' uplinks. So does an object of one part of 5 MiB or more; a smaller first part is the whole object, and gets all its copies from the gateway.

| 100 MB through rclone, 24 real peers; one run | Plain | Multipart | Ratio |
| --- | --- | --- | --- |
| `b2fc85d`, bytes written to peers for each byte | 8.00 | 16.00 | 2.0 |
| With the deferral | 8.00 | 11.00 | **1.375**; the target is 1.4 |

## Small uploads through rclone: missed

The target is twice MinIO's time. `tools/measure-names.py` copied 5,000 files of 16 KiB with rclone's default of four transfers, on an idle machine, alternately, three times each.
"After" is `a07e34b3`, which has the proof in the confirmation. It precedes the change that spares a name's fence its Raft round.

| | Before | After | MinIO, one copy |
| --- | --- | --- | --- |
| 3 cores, a disk, one coordinator, s | 32.1–34.0 | 26.0–29.4 | 6.0–8.0 |
| CPU ms a file: gateway, coordinator, peers | 4.2, 3.4, 7.0 | 3.5, 3.1, 5.8 | 2.0 |
| 8 cores, tmpfs, three coordinators, 16 shards, s | 16.5–17.9 | 14.9–16.1 | 2.8–3.6 |
| CPU ms a file: gateways, coordinators, peers | 5.7, 11.3, 4.1 | 4.9, 10.8, 3.0 | 1.4–1.8 |

MinIO also ran 10 to 20% faster in the second build's rounds, so the gain is hardly outside the noise. The ratio is 4 to 5.

A profile of each role found no function to fix. Scheduling takes a quarter of the coordinators' and gateways' time, and applying the commands a tenth of the coordinators'. The rest follows the number of messages.
An upload needs three Raft entries in sequence (intent, commit, name), each on three replicas and the log stores, and eight synced appends. Four transfers over many shards share none of them.
The peers' CPU time alone is about twice MinIO's, although real peers have cores of their own. What could close the gap is one entry for commit and name, which needs both in one shard; a file's shard follows its hash.
