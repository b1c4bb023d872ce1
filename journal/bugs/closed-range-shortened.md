# A cache's closed range was shortened

**Symptom.** Behind nginx's `slice`, Chromium could not play a cold video.

**Cause.** Chromium's HTTP cache turns a player's open range into a closed one, so gateways shortened closed ranges that had its headers. A slicing cache forwards those headers with its own range.

**Fix.** No closed range is shortened. Partial responses to a player's open range have `no-store`, so Chromium's cache has no byte at which to close one.
Telling slices by their size or alignment would have been a guess: slice sizes are configurable, and a gap in Chromium's cache can have any size.

| Chromium 156 on loopback, one run each | b2fc85d | Now |
| --- | --- | --- |
| Closed ranges among the 12 requests of two plays | 6 | 0 |
| Start of a 60 MB video on four holders of 10 Mbit/s, by link and by hash | 0.33 s, 0.22 s | 0.27 s, 0.19 s |
| Slowest seek | 0.17 s | 0.12 s |

Over plain HTTP to a host other than localhost, both took 12 s to start, which is the time for the whole file. That was not examined further.

**Cost.** A browser fetches a video again when it replays it.

**Test.** `TestOnlyOpenRangeIsShortenedAndNoCacheKeepsIt`.
