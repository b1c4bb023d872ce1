# On Windows, peer inspect failed during a compaction

**Found by** the peer's tests under Wine on two cores, in 2 of 2 runs.

**Cause.** Windows refuses to open a pack while a compaction renames it.

**Fix.** `fsutil.Open` retries for 2 s, as `fsutil.Rename` does. **Test.** `TestOpenOutlastsAnExclusiveHandle`, in `make test-windows`. **Cost.** None.
