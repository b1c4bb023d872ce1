# Damage to a new index record lost its copy

**Found by** a model's review of the documents, which listed it as a limit.

**Cause.** An extent does not name its file, and the second copy of the index was written a second or more after the response, without a sync. It also could not restore a copy that had replaced
a damaged or evicted one of the same generation.

**Fix.** Each commit appends its records to the index copy and syncs it before the response. A drop, an activation and the first commit after a start rewrite the file. A failure there fails
no request, because a full disk must still take removals. The format is unchanged.

**Test.** `TestRecordSurvivesDamageBeforeIndexCopyIsWritten`, which also cuts the power.

**Cost.** A second sync in each commit, and a third for a rewrite.
