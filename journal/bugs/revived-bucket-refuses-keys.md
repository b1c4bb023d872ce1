# A bucket that a rollback of shard 0 revived refused the keys of other shards

**Found by** a model tester, with two coordinators and one replica. Each such upload got 503 after 10 s.

**Cause.** The other shards have the delete at a later version. `activateBucket` sends shard 0's earlier one, and ignores the refusal.

**Fix.** After a refusal, the gateway reads that shard's copy, and then shard 0 again. If the bucket is active there at no later version, it raises shard 0's version above the copy's.
It does so one version at a time, because only that is a compare-and-swap: a larger step could undo a concurrent delete.

**Tests.** `TestBucketThatRollbackRevivedAcceptsKeysOfOtherShards` fails without the fix. `TestRaiseOfBucketVersionKeepsLaterDelete` deletes the bucket just before a step.

**Cost.** One commit in shard 0 for each lost version, once.
