# Upload throughput

## Problem

16 KiB uploads at `--target 3` had to reach twice SeaweedFS's S3 gateway, which does not sync. They reached 1.6 to 1.9 times on an
idle machine, and 1.0 on a busy one. An upload took 1.6 ms of CPU there, half of it on the peers, and waited for three syncs in
sequence: intent, copies, commit. S3 adds the name's commit.

All figures are from a 32-vCPU AMD EPYC virtual machine with ext4 (no journal) on one virtual disk. Other jobs kept its load average
between 25 and 110, so equal runs differ by a factor of two. Unless stated otherwise, the command is `holdfast-lab throughput
--workloads put-small --duration 2s --warmup 300ms`, with the servers on 5 cores, 64 connections and real processes.

## Roofline

The bytes need about 100 µs per upload: SHA-256, seven passes of AES-GCM (the file, and TLS at both ends of three copies), and the
socket and page cache copies. That is an estimate from the rates in [the roofline](read-throughput.md#roofline-of-those-runs). The rest is per sync and per message.
Twelve threads that each append five files and sync gave, in two runs:

| Variant | Syncs/s | CPU µs per sync |
| --- | --- | --- |
| As the peer did: five writes, records, fsync, watermark | 3,883; 5,065 | 443; 339 |
| No watermark, fdatasync | 4,285; 5,828 | 381; 323 |
| Also one write for the five files | 4,871; 6,649 | 322; 261 |
| Also `fallocate` | 5,127; 6,838 | 269; 246 |
| One write, no records | 5,885; 7,094 | 265; 243 |
| One write and records, over blocks that were already written | 8,468; 11,447 | 174; 157 |
| `O_DIRECT`, no records | 6,456; 6,565 | 182; 178 |

No variant gains more than a factor of about two, so the number of files per sync matters most. The second limit is latency:
64 connections give 64 uploads per round trip of the whole sequence.

## Batches

Group commit already existed on both sides, but 64 uploads were spread over 4 shards and 3 stages. The gateway now sends a shard's
intents and commits in one call at a time, and the files that one call began in one message per peer.

The wrong guess was that this would suffice. It saves messages, but a free-running pipeline keeps its small groups. They grow when
the next call waits for the commits of the uploads that the last one began: a shard then alternates between one Raft sync, which
commits one group and begins the next, and one sync on each holder. Waiting lowers the latency too.

| Longest wait | Writes per Raft entry | Files per append | Uploads/s | Median, ms | CPU µs: coordinator, gateway, peers |
| --- | --- | --- | --- | --- | --- |
| Before batching (earlier runs) | | | 2,526; 2,868 | 24; 22 | 384, 465, 759 |
| None | 6.5 | 3.6 | 2,962; 2,447 | 21; 25 | 261, 414, 653 |
| 5 ms | 11.5 | 6.0 | 3,206; 3,410 | 21; 18 | 200, 387, 497 |
| 30 ms | 15.4 | 7.5 | 4,505; 4,278 | 14; 15 | 155, 305, 365 |

A fixed wait is too short on a busy machine and too long with distant peers, so it is four times the last call's duration, between
4 and 20 ms, and does not apply after a single upload. Pooled buffers came in the same commit and were not measured separately.

A new name can join the same call, or have a queue of its own that never waits. S3 uploads/s:

| Names | Overloaded host | Quieter host | Coordinator CPU µs, quieter host |
| --- | --- | --- | --- |
| One call each | 678; 706; 952 | | |
| In the uploads' call (chosen) | 752; 1,010; 1,296 | 4,450; 5,122 | 198; 172 |
| Own queue | 534; 732; 703 | 4,782; 5,286 | 260; 230 |

## Raft's log

Overwriting is the fastest variant above. Pebble reuses its logs, but only after several flushes since the start, so the logs are
now extended with zeros ahead of their writes. One client and one voter, both versions running at once: 515, 491, 646 and 619
commands/s against 434, 426, 549 and 553. The whole cluster gained nothing in the same kind of comparison on three cores, where
CPU is the limit (1,312, 1,148, 1,570 and 798 uploads/s against 1,314, 1,100, 1,569 and 801). Alternating runs showed only noise.

## Result

Three alternating rounds. The new version also contains that hour's changes to the link and the HTTP server.

| Uploads/s | Before | After | After, as a multiple of SeaweedFS S3 |
| --- | --- | --- | --- |
| `--target 3`, HTTP API | 3,552; 3,118; 2,782 | 5,496; 6,300; 4,070 | 2.7; 4.4; 2.9 |
| `--target 3`, S3 | 2,968; 2,619; 2,392 | 4,247; 2,864; 2,968 | 2.05; 1.98; 2.09 |
| Default target, HTTP API | 1,924; 2,142; 1,446 | 3,412; 2,208; 2,459 | 1.6; 1.5; 1.7 |
| Default target, S3 | 1,570; 1,732; 1,258 | 2,908; 1,797; 1,760 | 1.4; 1.2; 1.2 |
| SeaweedFS S3 | | 2,072; 1,446; 1,420 | |

One run in a quieter minute gave 9,200, 5,815, 4,624 and 3,326 against SeaweedFS's 2,005, with 395 µs of CPU per upload in the first
case. The cores are now about 30% idle, so latency is the limit, and S3 has little margin. Its name waits half a cycle for another
shard's next call.

## Not built

| Option | Reason |
| --- | --- |
| Writing copies before the intent is committed | The copy limit needs content bound to one volume before its first byte. |
| One log for all shards | A cycle already has one Raft sync per shard, and syncing is about a tenth of the coordinator's CPU. |
| Writing the watermark less often | About 25 µs per upload by the first table, and the watermark also detects a restored pack. |
| Zeros ahead of a pack's writes | It doubles the bytes written to volunteers' disks. |
| `O_DIRECT` | It is not portable, and the first read of each file would go to the disk. |
| One cycle for all shards, with names sent during the appends | It might save S3 most of a cycle, but every shard would wait for the slowest peer of any. |

## Large files

1.5 MiB uploads are limited by the disk: 247/s at `--target 3` and 79/s at the default target write 1.2 and 1.0 GB/s, and `dd` with
direct I/O reached 0.76 GB/s. Before, one run gave 201 and 88. With pooled buffers, the gateway's CPU
per upload at `--target 3` fell from 9.3 to 6.9 ms.

`holdfast put` of 2 GB, with the client and a cluster of 12 peers on 6 cores, has two phases, because the file's ID needs its hash.

| Change | Phase | Before, s | After, s |
| --- | --- | --- | --- |
| SHA-256 on a second core | Receiving | 4.0; 2.8 | 2.0; 1.6 |
| Holders that are behind have one part in flight until the acknowledgement | Whole upload, default target | 11.9; 11.3 | 8.8; 8.9; 8.2 |
| Both, with the final choice of leaders, in a quieter minute | Whole upload, default target | 9.2 | 5.8 |

All eight copies shared one disk, so the first three were complete only when the others nearly were. Writing only three first
would be slow whenever one of them is a slow peer. In virtual time, with 24 parts and one shared link, the acknowledgement takes the
time of 4.9 copies instead of 7.5 to 7.8, and with separate links of unequal speed it is unchanged. The first version took 5.4 to 7.0,
because equally fast holders took turns as leaders; the ranking now counts the parts in flight.

With a name, the same upload took 9.3 s: the client hashes the file first to avoid sending known content, and the gateway computes an MD5.
