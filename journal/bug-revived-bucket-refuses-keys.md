# A bucket that a rollback of shard 0 revived refused the keys of other shards

**Found by** a model tester, with two coordinators and one replica. Each such upload got 503 after 10 s.

**Cause.** The other shards have the delete at a later version. `activateBucket` sends shard 0's earlier one, and ignores the refusal.

**Open.** No fix was tried. Left to try: raise shard 0's version above the refusing shard's, once shard 0 has confirmed that the bucket is active.

**Test.** `TestBucketThatRollbackRevivedAcceptsKeysOfOtherShards`, expected to fail.
