# `total_bytes` is too high just after a move onto a copy

**Found by** a model developer, and repeated by a model reviewer on real processes at `e3959941`.

**Symptom.** `mv -r --overwrite` of keys that differ only in Unicode normalization copies each, and then moves it onto that copy. In 7 of 24 runs, `total_bytes` then still counted a source, for up to 0.3 s.
The manual says that it is what a quota counts. All 12 writes that then filled the quota exactly succeeded, two of them just after such a reading. A `cp` and a later `mv` did not show it in 28 runs.

**Cause,** from the code alone. A charge ends when its last share is released, which the gateway does in the background, at a limited rate. A refusal for the quota waits for that release, and a read of the usage does not.

**Not fixed.** No fix was built. A read of the usage would have to wait for a release in every shard, and so commit commands. Two attempts to show the bug on mock shards failed.

**Test.** `TestUsageIsExactAfterMoveOntoCopy` is an expected failure, which showed it in 10 of 20 runs. It also requires that the usage becomes exact.
