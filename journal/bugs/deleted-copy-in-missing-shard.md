# A deleted file's copies stay in a volume of a shard that the cluster lacks

**Found by** a model, in random histories with a wrong `--shards`, on real processes. Files answered 404, but holders that had missed their deletes kept copies through runs of `recover` and a restart.

**Cause.** A generation with its own MAC is removed by the leader of its volume's shard, and this volume has none. The test below shows that; the volumes of the random runs were not examined.

**Open.** No fix was attempted. `recover` could order the removal itself, but must first ask the file's shard whether an earlier run saw a later mark on a peer that is now offline.

**Test.** `TestRecoverRepeatsDeleteInVolumeOfMissingShard`, expected to fail.
