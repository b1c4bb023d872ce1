# Reads waited without end for memory or for a disk

**Found by** a model tester of the read path, without any fault for the first three.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| 2,000 downloads on two gateways never got an answer. | A part holds window memory while it asks the block's owner. Without response memory, the owner waited for its own window memory, which its parts held while they asked the first gateway. | Another gateway's request never waits for memory. It is refused, and the requester asks the holders. | `TestGatewaysWithoutResponseMemoryDoNotDeadlock` |
| Slow downloads delayed a cached photo by 13 s, or got it refused on a full disk. | Ranges of up to 8 MiB took the photos' reserve, and a photo then queued behind them for window memory. | One function decides what is a download, for both budgets. Photos have a window pool of their own. | `TestSlowDownloadsDelayNoPhoto` |
| The wait for window memory had no limit. | | 30 s, and then 503. | `TestWaitForWindowMemoryEnds` |
| A frozen cache disk left every download above 8 MiB without an answer. | Writes, reads and removals of segments had no timeout. Neither had the upload spool. | Every such operation runs through `fsutil.StallGuard`. | `TestStalledDiskFailsPinsUntilItResumes`, `TestStalledSpoolRefusesUpload` |

A timeout for the request to the owner was rejected: it would end the deadlock only by failing downloads, and would also cut off slow but healthy fetches.

**Cost.** An owner without response memory no longer serves its disk cache to other gateways. Each disk operation takes a goroutine and a timer, and a read of the spool one more copy.
A gateway can use 64 MiB more.
