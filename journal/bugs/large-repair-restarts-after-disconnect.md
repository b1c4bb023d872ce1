# A large file's repair restarted after brief disconnects of its sources

**Found by** a model tester. An 80 MB file had two online holders at 10 Mbit/s, so its repair needed 65 s. Each holder paused for 5 s in every 40 s, at different times. After 280 s they had sent 283 MB, and the file had no new copy.

**Cause.** A `CopyFiles` request never asked a source again after its first `unavailable`. The second source's failure ended the request, and the next one started at part 0.

**Fix.** When no source serves a part of a file of over 4 MiB, the gateway probes the unreachable ones, and repeats the part once one answers. The part holds no buffer or window meanwhile. It waits no longer than the delivered parts took, and at most a minute. Audits, read-backs and smaller files never wait.

**Cost.** If the sources stay away, the volume's next transfer starts up to a minute later.

**Later.** A file still restarted after a longer absence of all its sources, a disconnect of its destination, or a change of leader or gateway. It now [resumes](../repair-resumption.md).

**Tests.** `TestLargeCopyContinuesAfterSourcesReconnect` shows the fix. `TestWaitForSourceIsBoundedAndHoldsNoBuffer` guards the bounds.
