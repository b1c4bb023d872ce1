# The dashboard showed wrong states, and Back undid a sign-out

**Found by** a model tester, in Chromium.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a sign-out, Back showed the signed-in page. | The token is in each history entry, and a page can clear only its own. | The tab counts its sign-outs in `sessionStorage`, and an entry from before the latest one is discarded when it loads. That tester found that this broke the sign-in in a browser that blocks site data; there the token now stays out of the history. |
| "Healthy" with a coordinator dead | Only shards and gateways were checked. | The overview asks every coordinator. Asking only the root group's voters missed a fourth, as a second tester showed. |
| Zero stored bytes, and no volunteer to ask, while shards were down | The page ignored that the sums were partial. | Each peer and the risks say so, and the page shows a dash. |
| "231 MB of 0 B" | A quota of 0 means none. | It is shown as unlimited, and counted apart from the free space. |
| A lost file was "unreachable". | Shards did not count files without any copy. | They report `lost_files`. |
| "Worst first" omitted unreachable files silently. | It lists 10 files of each volume. | It says how many are omitted. |
| The risks stayed stale for 55 s. | A timeout counted as the search's cost, which sets the cache's lifetime. | Only a complete search does. |
| Repair traffic was too low. | The chart ended at the last sample. | It includes the current totals. |
| No reason for a refused or revoked token; a hint that did not run | | The server's message is shown, and the hint has `--cluster-file`. |

The tester also saw a repair bar 3 to 15 minutes before its traffic. By the code, that is the chart's resolution: a bar begins at a multiple of 30 minutes, and sums what follows. Nothing was changed, and the dashboard's README now states it.

**Tests.** `internal/e2e/dashboardpage`, `TestFailedSearchForNamesIsRepeatedSoon` and `TestRepairChartIncludesTheTimeSinceTheLastSample`.

**Cost.** Each refresh of the overview reads one more page of the roster from every coordinator, and waits 3 s for a paused one.
