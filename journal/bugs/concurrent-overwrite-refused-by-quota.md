# An overwrite that fits gets 403 beside another change of its key

**Open. Found by** a model tester, on real processes. The fourth release has it too.

**How it shows.** A bucket without retention has a quota of 1,000 bytes and one key. Three clients overwrite that with 500 to 1,000 bytes at one gateway, and 1 to 4 of 120 requests get 403 (at 8decf2f5).
An overwrite beside a delete of its key can get it too. Nothing is lost, and the quota is not exceeded.

**Cause.** `CheckQuota`, `checkFit` and `checkReservation` read the usage, and then the key's object. The shard's `admitGrowth` reads that object later still.
If it has shrunk or ended in between, its former bytes count as used, and not as replaced. For a moved object, the usage also has both objects until `removeShares` has ended the old charge.

**Fixes considered.** None was built.

- Reading the object before the usage has the opposite error when the object grows.
- Reading the usage again after a refusal only makes the race rarer.
- A complete fix refuses only if the key had one version before and after the reading, in all three functions. It also repeats the write after `STATUS_QUOTA_EXCEEDED`, which is final today,
  and first ends any charge that the key's former object has left. That changes every refusal under a quota, and needs a fault test of its own.

**Test.** `TestOverwriteFitsAfterConcurrentDeleteOfItsKey` is an expected failure. It deletes the key between the reading and the commit.
