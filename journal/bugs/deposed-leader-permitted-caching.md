# A leader could permit the caching of a name just after its term

**Found by** a model developer, by reading the code. No run showed it.

**Cause.** A name is uncacheable while its change is in progress. If the Raft term ends first, the change stops counting, although the next leader may commit its entry, without a revocation.
A read that had passed its confirmation by then got the old object and a cursor, and its gateway could serve that object for the rest of its lease, up to 600 ms.
[Lookups without a confirmation](../lookups-at-full-size.md) would have made that window much wider.

**Fix.** A leader checks its term after it has recorded a read, and gives no cursor once that has ended.

**Test.** `TestLeaderPermitsNoCachingAfterItsTerm`.

**Cost.** None.
