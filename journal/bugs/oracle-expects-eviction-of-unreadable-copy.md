# The simulation expected an eviction that the leader must refuse

**Symptom.** Seed 58 of the shard leader's random faults failed in one of eight runs of all seeds, and in none of 40 by itself. A repeated upload got 503 at the copy limit of six.
Two holders were offline, one refused requests, two worked, and one accepted writes but denied its copies.

**Cause.** Since [an upload evicts no unreadable copy](../copies-under-starvation.md), that refusal is intended, and another test requires it. The oracle still counted such a slot as one that the upload must free.

**Change.** The oracle now accepts a refusal if the copies that cannot be removed, including those that online peers fail to return, leave fewer than three slots. That is weaker than before, and slightly wider than the rule: the leader may evict a denied copy that the catalog has recorded as lost, and the oracle no longer requires that.
The leader is unchanged, because the alternative is to destroy a copy whose failure may pass.
