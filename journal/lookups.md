# Lookups, and the rest of a coordinator's CPU

An uncached 16 KiB read cost the coordinator 30 µs of the 150 that the whole read may cost. In the main job, three coordinators used 3
cores. All runs here had four cores of a 32-vCPU AMD EPYC virtual machine whose load average was 30 to 65, so one binary's CPU time
varies by a factor of two. Versions ran alternately, and counts of system calls are the steadier evidence.

## Where the time went

In the throughput benchmark's profile, `pebble.Get` was 39%: cache misses in a memtable's skip list, 12 µs for each lookup with only 10,000
files. Protobuf was 12%, and most of the rest was the call itself: two system calls, a goroutine and the waking of a second thread.
A call costs an idle coordinator 70 µs or more.

## Changes

`holdfast-lab throughput --systems holdfast-uncached --apis native --workloads get-small --small-files 4000`, on three server cores.
Cells are µs for each read. The peer's code is the same in both rows, so it shows the noise.

| Version | Coordinator | Gateway | Peer |
| --- | --- | --- | --- |
| Before (39aed84) | 34, 31, 46, 55 | 168, 163, 213, 253 | 70, 71, 91, 98 |
| With 1 to 3 | 13, 17, 19, 33 | 116, 148, 160, 250 | 49, 63, 68, 115 |
| With all five, and that hour's changes to the other roles | 15, 11, 8 | 165, 133, 108 | 66, 51, 41 |

1. **An index in the leader's memory.** It maps 96 bits of the file ID to the volume, generation and size. That mapping never becomes false, and an entry is used
   only while the published volume has the generation live. So the state machine has no hook, and deletes need no invalidation.
   Its own gain, on 25 million records in calls of 16, was from 44, 58 and 83 µs to 8.7, 17 and 18. It costs 1.8 to 2.2 GiB there, and a scan of 19 to 26 s
   for a shard of 12.5 million after each election. The entries are 28 bytes; the map's slack and the collector's headroom are the rest.
2. **One batch for each coordinator**, not for each shard, and no 2 ms timer that cut batches short when the gateway was slow. The hedge
   delay follows the round trips: a gateway that was short of CPU had hedged 11,300 times for 43,300 lookups.
3. **Two flat arrays as the response**, in place of two messages for each file. 2 and 3 were not timed apart from 1.
4. **A small batch waits**, up to 2 ms after the last call, for a quarter as many lookups as there are fetches in progress. A fixed delay would
   have limited a sequential reader to 500 reads/s. The closed-loop benchmark showed no gain (16, 14, 14 µs without; 18, 16, 9 with); the open loop below does.
5. **Indexed batches are answered on the connection's goroutine.**

One gateway and one coordinator, 100 peers, 3,000 uncached reads/s in an open loop. That is the rate between one such pair in the main job.

| Version | Coordinator's CPU in 10 s, ms | Its writes | Its context switches |
| --- | --- | --- | --- |
| Before | 2,955; 1,998; 2,414 | 15,493; 7,152; 14,516 | 37,915; 20,004; 36,491 |
| 1 to 3 | 1,735; 2,568; 2,609 | 9,295; 21,486; 19,512 | 26,150; 54,979; 51,583 |
| And 4 | 1,360; 1,498; 1,436 | 4,495; 5,950; 6,511 | 15,760; 20,054; 24,304 |
| And 5, with the idle changes below | 1,120; 1,163; 897 | 4,749; 5,022; 5,640 | 11,004; 11,922; 12,257 |

**The wrong guess** was that the index would be the main job's gain too. At that rate it gained nothing measurable: faster answers
made smaller batches, and calls are the cost. The reads' median varied from 4 to 38 ms with the host's load, which hides what 4 adds to it.

Not built:

- Naming each volume's holders once in a response. Among a million volumes, a batch almost never repeats one.
- One Pebble iterator for a batch. It saves the setup, but not the seeks, and those were 92% of `Get`.
- A cache of recent lookups. The gateways' caches have already taken the popular files.
- An index on followers. It would triple the memory to save 20 s of slower lookups after a failover.

## Background work

Three coordinators and 300 peers with the evening's churn, without requests, used 0.3 cores, and the two gateways as much.

| Suspect | Finding |
| --- | --- |
| Waking up | 48% of the coordinators' samples were in Go's scheduler. Each of five Raft groups ticked 40 times a second, at its own phase. |
| Calls, and the Raft loops | Most of the rest. Each Raft message is a call with a reply. |
| Placement, inventories, presence, status | None is among the 75 largest entries of the profile. |
| Gateways | Pings of peers. Presence is 1%, and the dashboard's sampling less. |

Periodic work now shares one phase in each process, and Raft's messages are queued on the connection's goroutine. Together:
3,411, 2,554 and 2,992 ms in 10 s before, and 2,764, 2,596 and 2,454 after, with a fifth fewer writes and context switches in every pair.
The phase is the process's start, not the wall clock, because equal phases on all machines would split more votes.

Uploads are now the largest part. With 50 a second and no reads, the coordinators used 0.9 cores, because at that rate no commit
shares an fsync or a message. Not answering a commit notice with the previous acknowledgement took that from 9,245, 9,315 and 9,102 ms to 8,683, 8,798 and 8,794.

Two savings were left out, unmeasured. Without commit notices, followers would lack the last 100 ms of uploads and deletes exactly when
the leader fails and hedged lookups need them. Skipping pings on busy links would delay a peer's reports of a full or failing disk.

## Start-up

Replaying 56 days of 30,000 generated peers took 60 s, not the estimated 40. Forecasts were 25%, the peers' histories 24% and the hourly
ranking 20%, so no local change could reach a few seconds, and replaying less history would have forgotten learned churn groups.

The coordinator now saves the model that a replay produces, with its position in the history: 0.9 s with the oldest possible file. It saves a
replayed model and not the live one, which needs no lock and keeps this coordinator's own outages out of the file. The policy's state is
private arrays of numbers, so `heapimage` copies them by reflection; a field-by-field format would have to follow every change to the policy. A changed
layout costs one full replay. A start on an empty disk still takes 60 s.

## Benchmarks of the file index and the start

These figures are from two cores of a 32-vCPU AMD EPYC virtual machine that was shared with other jobs.

CPU time of the coordinator for each lookup, in µs, with 25 million [generated records](../internal/lab/README.md#generated-catalog) in two shards, all in the page
cache. One client asked for uniformly chosen files, so the coordinator was idle between calls. Cells give three runs.

```sh
holdfast-lab catalog measure --cluster-file cluster-file.json --records 25000000 --volumes 125000 \
    --batch-size 16 --lookup-clients 1 --duration 4s
```

| Files in a call | `--indexed-files 0` | Default |
| --- | --- | --- |
| 16 | 44, 58, 83 | 8.7, 17, 18 |
| 4 | 69, 149, 148 | 24, 46, 63 |
| 1 | 153, 714, 294 | 70, 143, 216 |
| Peak resident memory, GiB | 1.0, 0.7, 0.6 | 2.8, 2.7, 2.8 |

The machine was much busier in the second and third runs.

```sh
go test ./internal/coordinator/peertable -run '^$' -bench Load -benchtime 1x
```

| 30,000 generated peers, 56 days; one run | Time |
| --- | --- |
| With a model that is six hours old (55 MB) | 0.9 s |
| Without one | 60 s |
