# Verifying every copy

**Problem.** `fsck --verify` read one volume at a time in the whole cluster, from the holders that were online at that moment, and started over after any interruption. For 300 TB that is 3.7 years. The target was 30 days, within the volunteers' limits.

**Roofline.** Eight copies are 2.4 PB, or 80 GB a peer. The median 20 Mbit/s uplink sends that in 9 hours, so the slowest and least present peers decide the end, not the sum.
From a generated trace of 30,000 peers, with 80 GB each at half of the uplink: 45% finish in a day, 95.5% in 7 days and 98.9% in 20. The last 1% left for good first.

## Who schedules, and who remembers

| Option | Why not |
| --- | --- |
| The command, with a state file | It would have to run for weeks, and a token's job at a gateway has no file. |
| Each shard's leader by itself | A peer is in all 84 shards. Without coordination each may use 1/84 of its uplink, and the shard with most of its volumes takes about three times the mean. Queueing at the gateway instead means 1.6 million waiting calls. |
| A cursor for each peer in the root group | Small, but a copy that repair adds behind the cursor would count as verified. |
| Shards record the sets of copies, and shard 0's leader schedules (built) | |

The scheduler has no state that matters, so an election repeats at most 10 s of each peer's reads. The first design covered whatever was on record when it looked. Repair adds copies on offline peers every day, so that job would never have ended; a job now lists its copies at the start.

Proofs of possession would cut the traffic to about three copies in eight, and spare capped peers. They need two holders online at once, which placement avoids, and they would change what "verified" means. Not built.
So a peer whose cap is small beside its disk is slow: 500 GB a month gives the job 0.7 Mbit/s while it is online.

## When it ends

Released scripts expect `fsck --verify` to return with offline holders reported as absent, and an archive wants it to wait for them. Waiting a tenth of the job's age, at most a day, gives both without a flag.
A failed read is repeated in a later pass, and only then is the copy `unread`. A peer that ignores reads would cost a timeout for each 4 MiB, which is months, so a timeout fails the rest of its volume.

## Measurement

`tools/measure-verification.sh`: 200 real peers with 40 MB each and the trace's uplink limits and sessions, bytes and time scaled alike (a day took 60 s), 16 shards, 300 reads/s, one coordinator paused and then one killed. One run, on shared cores.

| Trace days | 1.2 | 2.2 | 4.2 | 7.3 | 15.5 |
| --- | --- | --- | --- | --- | --- |
| Copies verified, of 502,200 | 59.3% | 79.2% | 91.2% | 97.9% | 99.5% |
| The same trace's peers that the computation above has finished, by day 1, 2, 4, 7 and 15 | 47% | 69% | 87% | 96% | 99% |

The run was cancelled there, with 2,469 pending copies and 17 unread ones on 4 peers. No read of the first day of the job missed. The day before it had 4,097 misses while other jobs saturated the machine, so it is no baseline.
The gateways' limit was not scaled: 256 of them need 4.3 days for 2.4 PB, which delays the first days and not the slow peers' end.

An independent test found that a cancelled job exited with 0. Only the running state had been treated as incomplete.

## Times of the checks in the command

[Scale](large-catalog.md#commands-and-final-results) has the times on a large catalog. With 102 peers at 50 ms and 4,445 volumes, a `recover` that finds nothing took 1.9 to 3.2 s in three runs.

On 12 shared cores of an AMD EPYC virtual machine, with 24 peer processes on loopback and 10,020 objects of 8 kB in four copies, one run each:

| Command | Files checked | Time |
| --- | --- | --- |
| `fsck` | 10,020 | 0.03 s |
| `fsck --verify --sample 0.01` | 98 | 0.16 s |
| `fsck --prefix photos` | 10,020 | 0.18 s |
| `fsck --prefix photos/1970/ --report FILE` | 20 | 0.06 s |
| `fsck --report FILE` | 10,020 | 1.1 s |
| `settings raise --target 5`, at 500 reads and 50 uploads a second | | 0.04 s; no read missed, no upload refused |
