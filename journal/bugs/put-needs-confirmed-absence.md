# `holdfast put` failed for new names while a shard could not confirm absences

**Found by** a model tester of [the witnesses](removals-before-detection.md), on real processes.

**How it showed.** While a shard awaited its witnesses, or between a rollback and `recover`, `holdfast put FILE BUCKET/KEY` exited with 4. Uploads by HTTP and S3 worked.

**Cause.** The command first asked for the name's metadata, and for a page of the bucket. Both get 503 in place of 404 in that state.

**Fix.** It looks for the bucket and the name in listings, as the upload of a directory already did for names. The upload itself is still conditional, so it replaces no different content without `--overwrite`.

**Test.** `TestPutCommandNeedsNoConfirmedAbsence` in `internal/e2e/rollback`.

**Cost.** `put`, `cp` and `mv` read the list of buckets. With `--dry-run`, a missing bucket still gets 503 in that state.
