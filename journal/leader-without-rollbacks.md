# A shard leader that does not reconcile rollbacks

**Problem.** A catalog that had gone back in time kept accepting changes, and the leader then rebuilt the lost order of events from untrusted peers. Each fix added state that the
next rollback lost too. With a log that never goes back, that code has no job.

## Deleted

| Part | What it did |
| --- | --- |
| Marks, acknowledgement numbers, tombstone MACs | Ordered a lost history's deletes and uploads |
| Gateway witnesses, shared confirmations, retention after a timeout | Decided when a restarted catalog could remove anything |
| Rollback detection from packs, refused generations, wrong shards | Started and patched a recovery |
| Checks of catalog versions 2 and 3; proofs by reading; the delay before a fence | Served earlier servers and peers |

The three commits that delete these remove 2,644 lines of product code and protocol definitions and add 297, without generated code. They remove 1,652 lines of tests.
Old marks and MACs stay in the packs as ordinary tombstones. Clusters written by each of the three releases, with repeated uploads and deletes in a second term, were reopened as real processes
(10 peers, 30 files): all 20 live files read, and the 10 deleted ones answered 404.

Two deletions were wrong at first, and simulations showed it:

- Without the rule for empty slots from before an accepted loss, the real holders' return left one of three copies. It stays.
- Without refused generations, a repair kept choosing the holders that have a tombstone of the file, and made no copy in 5 minutes. Those holders now lose their empty slots like any other.

## Positions on peers

They remain, only to halt. The question was what a leader may do before it has heard from peers.

| Option | Verdict |
| --- | --- |
| Everything | A restored snapshot of all servers would answer wrongly, and send its old removal requests, in the second before the halt. |
| Nothing, without a timeout | No peer would mean no catalog, for a fault outside the model. It also needs to tell an election from a restart, which was the job of the shared confirmations. |
| Answers wait at most 6 s from the coordinator's start; removals wait for peers without a limit | Chosen. Running peers reconnect within 5 s, and a removal has no effect without a peer anyway. |

The first version did not wait if the roster had no peer that might be online. A disk from a cluster's first second has such a roster, and 2 of 20 runs of
`TestReturnToReplacedCoordinatorServesNothing` got a stale list of buckets. Only a process that created its replicas now skips the wait.

The root group has a position too, in the record after the shards', which the third release's peers accept. With 1,024 shards there is no such record.
Positions that the third release wrote name no Raft entry, and are ignored.

## Outdated peers

`Hello` had no version, but only the third release sends computer digests. Every eviction and drop also needs a fencing token from its peer, so a wrong roster removes nothing.
An outdated peer's copy justifies no removal elsewhere, because the first release cannot prove that a pack which it reads still exists. The cost is an excess, or a leave that makes more copies,
while a file's other holders are outdated. The real programs of all three releases ran as peers; the tests take them by `-outdated-executable` and `-peer-executable`.

## Parts

`Leader` and `maintenance` were in effect one object of 58 fields and 291 methods. They are now 24 types, wired in `parts.go` without a cycle; the largest has 22 methods.
Separate packages were not tried: nearly all tests run the whole leader against mock peers, and the parts share about twenty unexported types.
