# A nearly full cluster refused large uploads, and left no room for repair

**Found by** a model tester of placement: 40 to 80% of large uploads got 503, although eight peers in eight groups had 50 GB free. In a full cluster, 58 files stayed at one online copy.

**Cause.** Placement subtracted one shard's load from a peer's whole quota, and knew nothing of its disk. Uploads could take every byte.

**Fix.** Peers report their free bytes. Uploads leave 10% of each peer's space, and routine repairs 5%. After the loss of 70% of the peers, a fifth of the files has one copy, and a second one takes 8% of the remaining peers' stored bytes.

**Tests.** `TestUploadsAvoidPeersThatOtherShardsHaveFilled` and `TestFreeSpaceGoesToUploadsThenRoutineRepairsThenFilesAtRisk`. The tester's case refuses no upload.

**Cost.** Uploads can fill 90% of the quotas instead of 97% or more. From 90% on, a peer compacts a pack after every removal.
