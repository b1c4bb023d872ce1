# Expired content outlasted the request for its release

**Found by** a model tester. With 84 shards and log stores 60 ms away, most of 2,000 files were still served 90 s after their last version expired.

**Cause.** The gateway committed to each file's shard in turn, recorded its progress only after the last, and gave up with the leader's timeout of 3 s.

**Fix.** It commits to all shards at once, and continues in the background after a timeout. In the same case the files went within 0.1 s.

**Test.** `TestReleaseCommitsConcurrentlyAndOutlastsItsRequest`.

**Cost.** None.
