# Flapping holders restart a last copy's repair

**Found by** a model tester. Seven of eight holders were offline for 5 s in every 9, and the volume needed 10 s. In 108 s, repair sent 7 times the volume and added no copy.

**Cause.** A volume at risk has no backoff, by design. Each return of the holders cancelled the batch, and the destination discarded the staged files. Only the parts of files over 4 MiB were kept.

| Option | Verdict |
| --- | --- |
| A backoff for volumes at risk | No: a last copy must not wait. |
| Finish the transfer and activate it | No: that makes a copy at `floor`. |
| Pause the job | Not built. It would keep its planner budgets and its volume's one transfer, so a morning's returns would block routine repairs and releases. |
| The peer keeps finished files for a later placement | Not built. It needs upgraded peers, and the leader would still lack the results of a cancelled batch. |
| **End the job, and keep its staged holder** | The next repair of the volume prefers that holder, and continues under the same placement. |

Keeping the holder is not enough. The tester's whole volume is one batch, whose result a cancellation loses. So from the second cancellation in a day, the batch may finish.
The first one still cancels at once, because after a brief mass outage every shard has batches queued at each source, and they would take four fifths of its uplink for minutes.

**Cost.** The staged holder takes a spare slot and its disk space for up to 50 minutes. An excess, an upload at the limit, a release, and a repair that is short of slots all fence it first.

**Limits.** Absences that are over 50 minutes apart, a delete in the volume, a new leader and a restart of the destination each start the repair again. A batch is also read again when its files become more urgent, at most twice.

**Result.** The tester's script sent 2.9 times the volume for two copies, with the audits and the protocol's bytes. `TestFlappingHoldersDoNotRestartRepair` has the case.
`TestRandomFlappingKeepsPromisesAndConverges` adds it to the fault simulation: 100 seeds retained 1,010 stages and resumed 625, with no violation.
