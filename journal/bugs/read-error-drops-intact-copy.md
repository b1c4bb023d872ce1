# A passing read error removed an intact copy

**Found by** a model tester's load checker. Read errors of 3 s on one holder after another took a file from eight copies to three, and on full peers from three to one.

**Cause.** The peer marks a copy that it cannot read, and restores it once it can. A holder whose every copy of a volume was marked counted as empty, and was dropped first. The guard requires only one other copy.

**Fix.** A holder with a damaged copy is not empty. Its slot goes only when a repair needs it, or the file is over the limit.

**Test.** `TestMarkedCopyStaysBesideIntactOnes`.

**Cost.** A copy that is really damaged keeps its space until then. Before catalog version 3, a peer's own finding is not recorded, so the old behaviour lasts until the upgrade ends.

## The checker missed it

**Found by** a model's run of `make check-planted-bugs`: `ReadErrorIsDamage` broke no rule, even with this fix removed.

**Causes.** The checker excused any eviction during read errors that left `target` other copies. And since this fix, that planted bug only adds evictions that the product's rule allows while every peer's reads fail, as they did in its script.

**Fix.** The exemption also requires a file that may be below the floor, and has at most one free slot. A peer with a fault may hold an empty one.

| Planted bug | Script | Caught by |
| --- | --- | --- |
| `ReadErrorIsDamage`, unchanged | A holder's read fails once. Later it is full, and another holder stops. | The lasting mark costs the copy long after the error. |
| `MarkedHolderIsDropped`, which also removes this fix | A full holder's read fails, with three spare slots. The earlier script follows. | The narrower exemption |

`TestRules` has four more histories. The product passed the first script in four runs, and the second with six seeds.

**Failed attempt.** With the earlier script and three spare slots, a narrower exemption caught the second bug with one seed of three.

**Open then, and [examined later](../copies-under-starvation.md#read-errors).** Six seeds of read errors alone, at a load average of 260, had 4 violations of `no-deletion` and 6 of `floor`, with the earlier exemption as with this one. The two evictions examined
came 12 and 15 s after the errors, took files at their limit, and kept three groups. The likely cause, not confirmed, is that a mark lasts until the next repetition, 10 s or more, and the checker allows 5 s. Another 22 deletes answered 202.
