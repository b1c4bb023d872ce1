# The last bytes of a live file were removed as a dead generation

**Found by** a model tester, with the receipt's omission below.

**Symptom.** A file's eight holders were offline when it was deleted and uploaded again. The four new holders left. The first eight returned with identical bytes and removed them, so the file was lost. An aborted upload had the same effect.
Also, a takedown's receipt omitted an expired holder if the content had been deleted and uploaded again.

**Cause.** The guard of removals, and the reconstruction, identified bytes by generation. The old copies took slots that were evicted from the start, so nothing could be written there, and a dead generation's removal was not guarded.
Content that only expired holders had yet to remove moved to another volume, and the file's record no longer led to them.

**Fix.** The guard maps a peer's dead generations to the live file of the same ID, for evictions, drops and the removal of the dead generation itself. From catalog version 5, such a holder keeps an ordinary slot, which a repair fills in place,
and content returns to its volume for an expired holder too. That also keeps the holder in the receipt.

**Wrong guesses.** The guard alone left a file with no free slot, and so no recorded copy, for three days. Keeping the bytes only below three copies removed four good ones while the policy waited for departed holders, so they stay below `floor`.
The simulation showed that a peer which fails the removal of deleted files must still get the request for these.

**Tests.** `superseded_test.go` has a delete, an abort, two cycles, an expired holder, a silent loss and the receipt. The random simulation's oracle now requires a verified copy for the removal of any generation in the live file's volume.
It used to demand the removal of these bytes, and now permits them below `floor`, toward which they do not count.

**Two bugs that this fix left,** on seeds 197 and 92 of the simulation: dead generations that returned over the limit all stayed, and blocked uploads. The oracle was loosened for them at first, which was wrong.
[Their fix](evicted-copies-stay-over-limit.md) deleted those exemptions.

**Cost.** One catalog read for each dead generation and holder. A removal that meets live content reads one copy back, unless the holder has already replaced its bytes.

**What remains.** Bytes in another volume, or without a record, are kept while no recorded copy is online, but are no source of a repair. Content that moved before catalog version 5 still lacks its earlier expired holders in a receipt.
