# A last copy waited behind routine repairs, and was lost

**Found by** a model tester of placement. At 84 shards, a last copy that needed 8 s was lost in 4 of 4 runs, although its holder stayed for 60 s. A holder with time for 12 of its 24 videos saved 0 to 2.

**Cause.** Nothing owned a source's uplink. Each shard got a first transfer from any source, and the gateway served the parts in order of arrival. Within a shard, the order was the estimated cost of waiting,
which is a constant for a slow holder. A large volume needed an idle source, which smaller ones kept busy.

**Fix.** Three urgencies, by reachable copies. A shard's budgets count only transfers that are at least as urgent, and a waiting volume at risk reserves its source. The source's gateway, which all shards use,
admits last copies first, and among them the file with the fewest remaining bytes. A running batch is cancelled and repeated when its volume becomes more urgent.

A budget shared by the shards was rejected: they run on different coordinators, and the gateway already sees every transfer. Strict priority makes routine batches outlast the leader's timeout, which blames the destination.
So the gateway returns a waiting batch after 20 s, as no failure.

**Tests.** `TestSourceSendsLastCopiesFirstAndOneAtATime`, `TestRequestBehindLastCopyIsDeferredAndUnsent`, `TestWaitingRepairIsPreemptedWhenItsFileBecomesLastCopy`, and those in `internal/policy/transfer_test.go`.
The tester's four cases now save the last copy, all 8 last copies of the slow holder, and 11 of the 12 possible videos.

**Cost.** Read-backs from a source wait while it sends last copies, and get a quarter of it beside other files at risk. A preempted batch repeats up to 4 MiB. A source can have 8 MiB of reads queued instead of 4.
