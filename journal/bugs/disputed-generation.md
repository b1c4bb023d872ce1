# A delete that three holders missed blocked the file's second upload after a restore

**Found by** a model tester, on the first fix of [forged generations](forged-generation.md).

**Symptom.** Under an earlier release, three holders missed a delete, and the content was uploaded again. After a restore every `recover` exited with 8. When the three left, `fsck` called
the file unreachable although five intact copies were online, and its upload got 503.

**Cause.** `recover` did not record a later generation whose earlier one had three verified copies and no MAC. The other holders refused the earlier generation, and the leader
looked for that only among their tombstones, so it began no replacement.

**Fix.** The leader takes a later copy for a refusal too, so the upload writes a new generation (`TestUploadReplacesGenerationThatHolderHasSuperseded`).

**Failed attempt.** A rewrite of the earlier copies under the later generation [lost acknowledged files](forged-generation.md), and was undone.

**Still open.** `recover` and `fsck` exit with 8 while the three are online (`TestRecoverRecordsSecondUploadThatThreeHoldersMissed`). Three lying holders produce the same evidence, and
to record their generation would remove the honest copies. No copy is lost, and reads work.

## Why `recover` cannot choose

Three verified copies have each generation. Without the delete's MAC, nothing authenticates either listing, so either three may be the only honest holders. Both choices were run on patched builds, with this test's six holders:

| Choice | Result | Why it is unsafe |
| --- | --- | --- |
| Record the later generation | No duplicate; only its three holders kept a copy | They may have forged it. |
| Keep the earlier one, and merge the later one away | No duplicate; only the earlier one's three holders kept a copy | They may have kept deleted copies, or listed a forgotten file under an earlier number. Every copy of an acknowledged upload is then removed. |

Either breaks the rule that three honest online holders keep their copies, and exiting with 0 while both stay would hide copies outside the copy limit. `TestForgedGenerationRemovesNoOtherCopy` has the same setup, and requires the duplicate.

So a safe fix must leave a recorded copy on both sides. That is not shown to be impossible, but each way is a new mechanism:

| Way | Obstacle |
| --- | --- |
| Rewrite the earlier copies | It is the failed attempt above. The later generation would need its mark before the first rewrite. |
| Write a third generation, as an upload's [replacement](refused-generation.md) does | Only a client's upload writes one. Its commit needs any three churn groups, which may be the liars', so it would have to await both sides. Not attempted. |
| Record two live generations of a file | The file's record, lookups, slots and removal orders all assume one. Not attempted. |
