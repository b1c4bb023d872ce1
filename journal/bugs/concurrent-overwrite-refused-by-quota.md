# An overwrite that fitted got 403 beside another change of its key

**Found by** a model tester, on real processes. The fourth release has it too.

**How it showed.** A bucket without retention had a quota of 1,000 bytes and one key. Three clients overwrote that with 500 to 1,000 bytes at one gateway, and 1 to 4 of 120 requests got 403 (at 8decf2f5).
An overwrite beside a delete of its key could get it too. Nothing was lost, and the quota was not exceeded.

**Cause.** `CheckQuota`, `checkFit` and `checkReservation` read the usage, and then the key's object. The shard's `admitGrowth` read that object later still.
If it had shrunk or ended in between, its former bytes counted as used, and not as replaced. For a moved object, the usage also has both objects until the old charge has ended.

**Fix.** All three, and the dry run, decide in `checkReplacement`. It reads the key's object and its shard's usage from one snapshot, and takes only the other shards from the earlier reading.
If the bucket has charges, a refusal stands only after a release of that shard's references and a second reading, around which the key had the same share.
A shard that finds more growth than the gateway admitted no longer refuses for good. The gateway checks again, and answers 503 after 32 attempts.

**Rejected.** Reading the object before the usage has the opposite error when the object grows. Comparing the object before and after the reading misses a key that was absent both times, and starves on a busy key.

**Tests.** `TestOverwriteFitsAfterConcurrentDeleteOfItsKey` puts a delete, an interrupted delete and a smaller overwrite before each call of an overwrite, for a plain and a moved object. All six cases fail without the fix.
The tester's script then had no 403 in 406 overwrites.

**Cost.** The read of the replaced object shares no call with other reads. In a bucket with moved objects, a refusal reads all shards twice, and waits for a release, of which a shard has one in 50 ms.
Until the coordinators are upgraded, they take no snapshot. By the code, a 403 is still possible if a whole move to the key, and that object's end, fall between the two readings.

## Overwrites of other keys

**Open.** A model tester had eight clients move and overwrite their own objects, and a ninth fill the remaining space. 6 to 40% of its uploads got 403, before and after the fix.
The overwrite of a moved object counts in its name's shard one command before its charge ends in another, and `checkReplacement` waits only for the release of its own shard.

**A failed attempt.** A refusal needed two readings with equal totals in every shard, and a release in all shards between them. The tester's script still had 403 for 2 of 176 uploads at one gateway, and for none of 189 at three.
The next overwrite can begin before the next reading, and count the same bytes twice in the same shards. It was dropped, because each refusal in a bucket with moved objects then scans every shard.

**Left to try.** Each shard could count the bytes of its locked charges, and a refusal wait until it does not depend on those.

`TestWriteFitsBesideOverwriteOfOtherMovedObject` is the expected failure.
