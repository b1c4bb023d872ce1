# Many slow peers filled a gateway's copy buffers

**Found by** a model developer, as the remainder of [a wider bug](slow-sources.md).

**Symptom.** With 48 sources or destinations that needed 30 s for a part, a small copy between two idle peers waited 29 s; with 140 sources, 110 s.

**Cause.** Each source could hold 4 MiB of the 128 MiB, and each destination 6 MiB, however slow it was.

**Fix.** A peer gets one part at a time until a transfer has shown that it is fast. One whose call takes 4 s is slow. Parts from slow sources share 48 MiB of the buffers, and so do parts to slow destinations.

**What remains.** A peer's speed is unknown before its first part. If over a hundred slow peers get their first parts at once, other copies wait for those parts.

**Test.** `TestManySlowPeersDoNotDelayOtherCopies`.

**Cost.** The first part from or to each peer travels alone, and at most 48 parts of slow peers move in each direction through one gateway.
