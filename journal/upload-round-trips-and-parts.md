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

### The steps of one upload

A build with timers in the gateway measured the mean of each serial step. It ran on 32 idle cores with 3 coordinators, 2 gateways, 16 shards and 12 peers, for 3,000 files and four transfers. The figures are the medians of three runs.

| Step | Round trips and syncs | tmpfs, ms | Disk, ms | Needed by |
| --- | --- | --- | --- | --- |
| rclone's own work, and the gateway's receipt of the body | | 2.2 | 2.3 | |
| Intent | Leader, followers, log stores; a sync on each | 2.2 | 3.8 | The copy limit, which binds content to one volume before its first byte |
| Copies | Peers; the first three syncs | 0.8 | 3.5 | The acknowledgement rule |
| Commit | As the intent | 2.3 | 3.9 | The same |
| Wait for a disconnect | Two of the client's round trips | below 0.2 | below 0.2 | Delayed requests, but not in series |
| Fence | Leader | 0.6 | 0.6 | Delayed requests, but not one for each change |
| Name | As the intent | 2.3 | 3.6 | A name refers only to a committed file |
| rclone's `HEAD` | Leader, followers | 1.3 | 1.3 | Linearizable reads |
| Sum; MinIO's | | 11.9; 3.1 | 19.4; 5.5 | |

The floor of this design is the sum without the fence and the wait: 3.6 and 3.4 times MinIO's time. Twice MinIO's time on tmpfs leaves 4 ms for the store, which is less than two Raft entries.
A single entry for commit and name, with the `HEAD` answered from a cache that the write fills, would still take 2.5 times. Neither was built: the first needs a recovery protocol across two shards, and the second fills the cache with objects that nobody reads.

| Change | Uploads, s | Deletes, s | Over MinIO's time in the same run |
| --- | --- | --- | --- |
| `b350de86` | 8.39; 8.01; 8.54 | 2.66; 2.66; 2.69 | 3.8 to 4.2; 2.2 |
| With the overlapped wait, and the other work of `b34d51a0` | 7.82; 7.70; 7.95 | 2.26; 2.62; 2.47 | |
| Also with a fence that different keys share for 100 ms (`b34d51a0`) | 7.42; 7.96; 7.59 | 2.06; 2.35; 2.30 | **3.6 to 3.8; 1.8 to 2.0** |
| The same on a disk | 12.5; 13.9; 13.4 | 2.99; 3.29; 3.29 | 3.4 to 3.7; 2.0 to 2.2 |

The shared fence saves 7 to 10% of a delete. Its gain for uploads is within the noise. An older fence is safe, because it only refuses more; a key that the gateway has just changed gets a new one, which saves a refused Raft entry.

**Wrong guess:** the wait for a disconnect was expected to cost a millisecond of timer granularity. Overlapping it with the upload and the fence gained nothing measurable by itself (8.7 to 9.0 s before, 8.5 to 9.1 s after).
It stays, because a distant client's upload otherwise waits two of its round trips after its copies are stored. That was not measured.
