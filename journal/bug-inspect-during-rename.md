# On Windows, `peer inspect` could fail during a compaction

**Found by** a model that repeated the pack tests under Wine, where 12 of 60 runs failed with a sharing violation.

**Cause.** Windows refuses to open a file while it is being replaced.

**Fix.** The open is repeated for up to 2 s.

**Test.** `TestReadsAndInspectDuringAppendsRemovalsAndCompaction`, under Wine.

**Cost.** None.
