# A coordinator or log store never caught up

**Found by** a model tester, at 84 shards.

**Symptom.** A coordinator with a backlog of 100 MB never caught up on 25 Mbit/s, and could answer `/healthz` with 200 meanwhile. One on a full disk leaked 2 GB an hour, and
received up to 3 Gbit/s of duplicates. An empty log store was never refilled on 10 Mbit/s.

**Cause.** Each group had its own flow control, or none. Raft repeats a probe of up to 1 MiB after each heartbeat, and a full queue sent the group back to probing. A follower queued a
response for each probe behind its stalled write. All groups sent their snapshots at once, and a chunk's timeout included the wait for the other 84. Health ignored the lag.

**Fix.** One window for each pair of hosts, in which backlogs and snapshots take turns. Probes carry no entries, and a queued response replaces the earlier one.
The same mistake was in the appends to a store, and in a cold start's reads from one. A standalone store had reported 200 even while it was empty.

**Tests.** `TestCatchUp` in `consensus`, `TestGroupsCatchUpOverOneSlowLinkWithoutRepetition` in `replicator`, and those of `flowcontrol`. `tools/measure-catch-up.py` is the benchmark.

**Cost.** One more round trip after a rejected append, and for each snapshot. A leader has 1 MiB in flight to a follower for one group, instead of 32 MiB.
