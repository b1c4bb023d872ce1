# A change of coordinators that was interrupted in its last step could not be run again

**Found by** a model tester. After SIGINT, the second run exited with 3, and the cluster file kept `OLD` and lacked `NEW`.

**Cause.** The directory forgets a released coordinator, and the cluster file was written only at the end. With one coordinator, it then named no running member at all.

**Fix.** Before the release, the command writes a cluster file with both. An `OLD` that only the cluster file knows marks a run to resume.

**Test.** `TestReplaceResumesAfterTheRelease`. **Cost.** One more write of the cluster file.
