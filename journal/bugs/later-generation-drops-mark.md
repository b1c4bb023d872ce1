# `recover` replaced an acknowledged generation with a later one that had no mark

**Found by** a model tester, on the [rewrite of earlier copies](forged-generation.md). It remained when that was undone.

**Symptom.** A lost history deleted a file, uploaded it again and deleted it again. After a restore a client uploaded it, which confirmed the first generation's copies. After a second restore,
`recover` found copies of the second generation while the peers with the MACs were offline. When those returned, the next run removed every copy, and the file answered 404. No peer lied.

**Cause.** A mark names one generation. When the later generation stayed, the earlier one's copies were removed, and its mark protected nothing.

**Fix.** A generation inherits the mark of an earlier one of its file, unless a MAC shows a delete after that mark, or the generation is above the mark's number and so was written after it.
`recover` applies that to the listings (`inheritMarks`), and finds the marked generation's file by its copies or its MAC. The catalog no longer replaces a marked generation
with a later one on the evidence of its record alone, since those holders may have deleted it: that takes a merge, which verifies two copies and marks them.

The leader removed marked copies in two more ways, because an order for a generation covers the earlier ones. The tester found that completion and repair overwrite them; a job now verifies the later generation
and gives it the mark first. A variant of the tester's script showed that an eviction of the later generation removes them; it now waits until that has the mark, or is deleted.

**Failed attempt.** The first version skipped the inheritance whenever a marked copy and the later generation's MAC were both listed. Repair had overwritten the other marked copies, so one copy remained.

**Tests.** `TestAcknowledgementOutlastsDeleteOfLaterGeneration`, `TestAcknowledgementOutlastsCompletionOfLaterGeneration` and `TestEvictionOfLaterGenerationKeepsMarkedCopies` in `internal/e2e/recovery`, `TestLaterCopyInheritsMarkOfEarlierGeneration` and `TestUnverifiedLaterGenerationDoesNotReplaceMarkedOne`.

**Cost.** If the acknowledged generation was deleted too, and that MAC was offline when the mark was inherited, the file stays and is reported in `kept_files`.
A transfer or eviction of files from before a rollback lists the peer's marks once more. If that listing fails, a transfer proceeds, so that a repair is not blocked.
