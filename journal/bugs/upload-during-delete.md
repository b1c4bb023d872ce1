# An upload was refused while its content was being deleted

**Found by** `TestNamesBucketDeletionExcludesConcurrentPuts`, which failed in about one run of ten once refused writes released their files at once.

**Symptom.** A put of content whose last reference had just been released got 503, with every peer online.

**Cause.** The upload began on a generation that was then deleted, so its holders refused the writes. The gateway asked for other peers, and the leader
excluded the listed ones from the next generation too, and found too few. Its error hid that the generation had changed.

**Fix.** Before it refuses such an upload, the gateway asks whether the generation is dead, and then starts again.

**Test.** The same test.

**Cost.** One call for a refused upload of known content.
