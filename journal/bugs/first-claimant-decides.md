# Without the catalog, the first holder to answer decided a read

**Found by** two model testers, with the coordinators stopped and one holder slow or stalled.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Up to 30% of the reads got 503 after 5 s, beside healthy holders. | The first claims were checked synchronously, for the whole timeout of the search. | Later claims get their own check after 100 ms. | `TestStalledFirstClaimantHidesNoOther` |
| Every read of a photo took 26 s from one slow holder. | The search ended with the first verified claim, and its location was cached without an age limit. | A fetch from such a location searches again after 0.5 s, and moves to the result. | `TestSlowFetchFindsTheHoldersThatAnsweredLate` |
| A background lookup replaced a search's result with the stale location. | It could end after the search. | A fast lookup prefers a cached search result. | `TestStaleLocationDoesNotHideHolder`, which failed in about 8% of its runs |

Waiting for every peer's answer was rejected: one silent peer would add a second to each first read.

**Cost.** During an outage, a file whose fetches are slow causes a search every 5 s.
