# A passing read error removed an intact copy

**Found by** a model tester's load checker. Read errors of 3 s on one holder after another took a file from eight copies to three, and on full peers from three to one.

**Cause.** The peer marks a copy that it cannot read, and restores it once it can. A holder whose every copy of a volume was marked counted as empty, and was dropped first. The guard requires only one other copy.

**Fix.** A holder with a damaged copy is not empty. Its slot goes only when a repair needs it, or the file is over the limit.

**Test.** `TestMarkedCopyStaysBesideIntactOnes`.

**Cost.** A copy that is really damaged keeps its space until then. Before catalog version 3, a peer's own finding is not recorded, so the old behaviour lasts until the upgrade ends.

**Open.** `make check-planted-bugs` fails, because the checker no longer reports the planted bug `ReadErrorIsDamage`. It excuses that build's evictions as those of "peers that failed to read".
Also planting the removal of this fix did not change that. Left to do: narrow that exemption to an eviction that a repair needs.
