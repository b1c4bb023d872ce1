# Resuming a large file's repair

**Problem.** A file is one batch, so any interruption discarded all of its parts. A [wait for the source](bugs/large-repair-restarts-after-disconnect.md) covered a minute of one cause.
A 2 GB video needs 27 minutes at 10 Mbit/s, in which a source, the destination, a gateway or the leader often changes.

**Cause.** Four layers each forgot the progress. The gateway chose a new writer ID. The peer discarded a write after 2 minutes. The leader fenced the staged holder, which deleted the staged pack.
The policy then sampled another destination. The three expected-failure tests ran against mock peers, so a fix of the first layer alone would have passed them.

| Option | Verdict |
| --- | --- |
| Keep the staged holder in the catalog until the transfer continues | Not built. Its slot would block other repairs and cause evictions for as long as the sources are away. |
| Record the offset in the catalog | Not built. It needs a command for each step of progress, and only the peer knows what it still has. |
| Derive the writer ID from the file | Not built. A delayed part of the first attempt could complete the file after the second had reported it as unsent, which frees its slot. |
| Copy the parts into the next placement's staged pack | Not built. It needs the file's space twice. |
| The peer keeps the parts without a slot, and the next writer takes them over | Chosen. The catalog and the pack format are unchanged, and unfinished parts are no copy. |

The leader remembers the destination in memory. An attempt that stored more parts does not count against it. A peer that claims parts which it lacks never confirms the file, or fails the read-back.

**Measured** on real processes on one machine, one run each (`TestLargeRepairResumes`): a file of 20 MiB, sources at 20 Mbit/s, and an interruption after 12 MiB.
The control has peers of `b2fc85d`, which lack the method; each of its repairs completed too. The figures are the MB read beyond the file's size, and include audits.

| Interruption | Control | With resumption |
| --- | --- | --- |
| The sources stop until the transfer has failed | 12.8 | 0.2 |
| The destination is paused until it is offline | 15.9 | 0.2 |
| The leader is killed | 12.9 | 0.3 |
| The copying gateway is killed | 12.8 | 0.2 |

A row for two staged photos was removed: a large file gets its own volume, so that case staged none. `TestLaterPlacementResumesWrite` covers it on the peer.

The change was withdrawn once, untested, and restored after these runs on four saturated cores: the tests of the packs and the gateway and `TestLargeRepairResumes` with the race detector,
and seeds 100 to 103 of `holdfast-lab check --media --uplink 100Mbit/s` with kills, pauses, partitions, stalled links, full peers and write errors (285,019 requests, no violation).

**Mistake.** The attempts during the wait raised the volume's backoff to 32 s, which then delayed the next destination too. `TestInterruptedRepairLeavesDestinationWithoutProgress` showed that. The backoff now stays at 2 s.

**Cost.** Each file above 4 MiB needs one more round trip. If a destination departs for good, the next one starts up to a minute later. Unused parts occupy the quota for an hour unless the peer needs the space,
and more than 32 MiB of them postpone their pack's compaction.

**Not covered.** A restart of the destination, which would need the list of parts on disk. A leader that takes over after the fence does not know the destination. Releases resume only if they choose the same peer again.
