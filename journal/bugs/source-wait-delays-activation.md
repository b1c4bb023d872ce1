# The wait for a source delayed the activation of staged files

**Found by** a model tester of the [wait for a large file's source](large-repair-restarts-after-disconnect.md).

**Symptom.** A repair had staged 20 photos and part of a video when its only source departed. The photos were unreadable for 38 s. A restart of the destination or the coordinator in that time discarded them, so no online peer had a copy.

**Cause.** Staged files are activated when the job ends, and the video's wait delayed that by up to a minute.

**Fix.** The leader sets `delays_activation` in the requests that follow a job's first staged file, and the gateway then does not wait. A leader of an earlier release does not set it.

**Cost.** A large file that follows staged ones restarts once each source has disconnected. The staged files are activated then, so every job makes progress. A transfer to an active holder still waits: its earlier copies are durable, but can be recorded up to a minute later.

**Tests.** `TestOnlyBatchesAfterStagedFilesDelayActivation`, and the case "staged files" of `TestWaitForSourceIsBoundedAndHoldsNoBuffer`.

**Later.** Another model tester measured that cost: with sources that paused for 5 s in every 40 s, five photos before a video extended its repair from 80 s to 220 and 240 s. The video now [resumes](../repair-resumption.md) after the activation.
