# Two holders could make `recover` remove every other copy

**Found by** a model that looked for the mistake of [forged tombstones](forged-tombstones.md) elsewhere. A test with real processes then showed it.

**Symptom.** Two holders listed their intact copies under the next generation. `recover` recorded that one, and the four honest holders removed theirs.

**Cause.** A copy authenticates its file, but not its volume or generation, and `recover` took a later generation for evidence of the earlier one's delete.

**Fix.** Unless that delete has a MAC, the earlier generation is compared as in a merge between volumes. If it has three verified copies, or more than the later one
has listed, both stay and are reported in `duplicate_files`.

**Test.** `TestForgedGenerationRemovesNoOtherCopy` in `internal/e2e/recovery`.

**Cost.** If an earlier release deleted a file and stored it again, and that many holders missed the delete, the second upload's copies stay unrecorded until the file is deleted or those holders are offline for a run.

**Failed attempt.** All generations of a file have the same bytes, so `recover` had each online holder rewrite its copy under the later generation before it recorded that.
A model tester then lost acknowledged files with honest peers, in two ways, and the rewrite was undone. The marks named the earlier generation, so after an interrupted run
the only copies had a generation without a record or a mark, and the MAC of that generation's older delete removed them. An uninterrupted run [discarded the marks](later-generation-drops-mark.md).

**Still open.** With fewer than three honest holders online, at least as many lying ones (two or more) win, and keep the only copies (`TestForgedGenerationOfMostHoldersRemovesNoOtherCopy`, `TestForgedGenerationRemovesNoCopyOfOfflineHolder`).
They can also list their copies in another volume, which looks like a second upload in a lost history. By the code, three that do so with a forgotten file can win a tie by being recorded first; that was not run.
Honest peers produce the same evidence, so refusing it would leave each real duplicate above the copy limit for good. Telling them apart needs a MAC with each copy, which no stored file has.
