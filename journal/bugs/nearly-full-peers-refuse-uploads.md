# A nearly full cluster refused large uploads, and left no room for repair

**Found by** a model tester of placement: 40 to 80% of large uploads got 503, although eight peers in eight groups had 50 GB free. In a full cluster, 58 files stayed at one online copy.

**Cause.** Placement subtracted one shard's load from a peer's whole quota, and knew nothing of its disk. Uploads could take every byte.

**Fix.** Peers report their free bytes. Uploads leave 10% of each peer's space, routine repairs 7.5%, and those of files with two copies 5%.
Without that last step, those files took all of the reserve: when 15 of 24 full peers left, up to 22 of 560 files stayed at one copy. With it, 84 shards still left 19,
because they all planned on the same report. So the peer checks the limit at each file of a repair, and three runs left none.

**Tests.** `TestUploadsAvoidPeersThatOtherShardsHaveFilled`, `TestAppendLeavesKeptShareFree` and `TestFreeSpaceGoesToUploadsThenRoutineRepairsThenFilesAtRisk`. The tester's case refuses no upload.

**Cost.** Uploads can fill 90% of the quotas instead of 97% or more. From 90% on, a peer compacts a pack after every removal.
