# A purge left the source of an earlier move retained

**Found by** a model that read the code.

**How it showed.** A move from `a` to `b` stalled before its last step, `b` was moved to `c`, and `c` was purged. `a` then kept its version for the retention, so the content stayed readable by its hash.

**Cause.** A purge finished only the pending moves whose destination was its own name. And it finished none if the name had only history records, although their purge breaks the chain too.

**Fix.** A purge finishes all pending moves, also for a name with only history records. The removal of a delete marker finishes none, because it ends no content.

**Test.** `TestPurgeFinishesEarlierMoveOfChain`.

**Cost.** Beside a large `mv -r`, the purge of a recent name also takes the last step of the moves in progress. The purge of a name without an object takes one more read, and reads all shards if the name was just moved away.
