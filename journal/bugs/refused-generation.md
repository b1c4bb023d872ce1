# Holders with tombstones refused a file whose delete was undone

**Found by** model testers with real processes.

**Symptom.** A restore undid a delete, and the content was uploaded again before `recover`. It got three copies, or 503 in a small cluster. So did a file that
`recover` had kept without a copy. Those three copies were never repaired, and `peer leave` did not end.

**Cause.** A tombstone refuses its generation for good. The upload kept that generation, and the old holders kept their empty slots, so repair chose them again and again.

**Fix.** There are two rules.

| Rule | Tests |
| --- | --- |
| When a target of an upload has the tombstone, the upload writes a *replacement*: a pending generation in another volume, with `target` copies. Its commit moves the file's references and kills the old generation. Until then the file keeps its record, so a failed upload removes nothing. | `TestUploadAfterUndoneDeleteReachesTarget` in `internal/e2e/recovery`, `TestUploadReplacesGenerationThatHoldersRefuse`, and `replacement_test.go` in `internal/catalog` |
| After a failed transfer of a file from before a rollback, the leader lists the online holders' tombstones. The catalog frees those slots, and the holder is not chosen for the file again. | `TestRepairPassesOverHoldersWithTombstones` in `internal/shardleader` |

**Rejected.** Deleting the record in `recover` was [tried, and lost data](recover-deletes-acknowledged-file.md). A new generation in the same volume is unsafe, because its abort
removes the lower ones. Changing the generation when the upload begins would hide the remaining copies if it fails.

**Limits.** The old holders that may have a copy take slots of the replacement. If more than `spare` of them are offline, the copy limit forbids it, and the upload is one of known content,
which writes three churn groups. So is an upload that meets no tombstone.

**Costs.** The upload starts once more. The file keeps a hash reference, like every file from before a rollback. An empty holder that refuses a file stays in its volume.

**Changed test.** `TestRestoreOfDeleteKeepsLaterAcknowledgement` stops the holders with tombstones during its upload, so that it still acknowledges the old generation.
