# Refusals outlasted an overload

**Found by** a model tester.

**Symptom.** A minute after an overload, an idle gateway refused 76% of the reads of a client with 32 transfers. After another client's burst of 3 s, it refused 78% of that client's uploads for as long as they came.

**Cause.** Each refusal extended the overload by 2 s, and each early drop raised the share of drops that permitted early drops.

**Fix.** [A new design](../admission-by-queue.md), in which an overload is a property of a queue or of a holder, and ends with it.

**Tests.** `TestParallelReadsAreNotRefusedAfterAnOverload` and `TestRefusalsDoNotOutlastAnOverloadOfUploads`.

**Cost.** A read that is late is no longer dropped, so it holds its connection until its holders have time. Two metrics were replaced.
