# The disk cache ignored its limit on free space

**Found by** a model tester of the read path: a player left 1% of the disk free, where 5% is documented.

**Cause.** Only a photo's offer checked the free space. Downloads and read-ahead enter the cache through pins, and nothing evicted while the gateway was idle.

**Fix.** Offers, pins and a pass every 15 s all call `relieveShortage`. **Test.** `TestCacheShrinksWhileSpaceIsLow`. **Cost.** None.

## Two tests that depended on the machine's free space

`TestDiskCacheIsEncryptedAndOutlastsRestartButNotDelete` and `TestUploadsReadNoContentBackFromPeers/multipart` once failed together, in a run with `-race` that followed a passing one.
Neither failed in thousands of repetitions. With the temporary directory on a 251 GiB filesystem that had 6.7 GiB free, both failed at once, with the same messages and 21 MB read back,
and the other cache tests passed. Below 8 GiB the gateway caches nothing and keeps no part, as documented, so the product was right. That the first machine's disk was this full is inferred.

Each test now skips if its assertion fails and that disk is low on space, and is otherwise unchanged.
