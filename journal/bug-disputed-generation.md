# A delete that three holders missed blocked the file's second upload after a restore

**Found by** a model tester, on the first fix of [forged generations](bug-forged-generation.md).

**Symptom.** Under an earlier release, three holders missed a delete, and the content was uploaded again. After a restore every `recover` exited with 8. When the three left, `fsck` called
the file unreachable although five intact copies were online, and its upload got 503.

**Cause.** `recover` did not record a later generation whose earlier one had three verified copies and no MAC. The other holders refused the earlier generation, and the leader
looked for that only among their tombstones, so it began no replacement.

**Fix.** The leader takes a later copy for a refusal too, so the upload writes a new generation (`TestUploadReplacesGenerationThatHolderHasSuperseded`).

**Failed attempt.** A rewrite of the earlier copies under the later generation [lost acknowledged files](bug-forged-generation.md), and was undone.

**Still open.** `recover` and `fsck` exit with 8 while the three are online (`TestRecoverRecordsSecondUploadThatThreeHoldersMissed`). Three lying holders produce the same evidence, and
to record their generation would remove the honest copies. No copy is lost, and reads work.
