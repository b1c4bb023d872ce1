# The file browser reported outcomes that it did not know

**Found by** a model tester.

**How it showed.**

- Stop said "no files" after 200 deletes, and the delete of a renamed file said "1 deleted".
- An old listing showed a replaced photo as current, and its link shared the new one. A renamed photo had no versions.
- A download without holders promised to start. A ZIP archive retried without end, also when the browser's storage was full, and dated files from before 1980 as 1980.
- A restored directory brought back earlier deletes unannounced. A selection shrank when a job ended, and a tab's next user saw the last one's jobs.
- The link of an expired token was called mistyped.

**Cause.** The page equated an aborted request with one that was never sent, and a listing with the present. Its retries had no bound, and a full blob storage looks like a failure of the network.

**Fix.** The API layer marks the error of a change that any attempt may have applied, and jobs count those separately. A delete that needed no version had no object. The dialog of a file reads its name again, and finds former names in the history records. A download first reads its last byte. An archive stops at its first failure, and checks each blob. A reload of the listing loads as far as the selection.

**Still open.** In a private window of Chromium, a real archive of 2.5 GB now stops at 2.1 GB with the right message. A small one that follows fails in the same way until a reload, although the page drops its blobs: nothing lets it free one. The message says to reload. A worker that holds the blobs and is then terminated was not tried.

**Test.** `outcomes`, `stale`, `renamed`, `downloads`, `keyboard` and `zip64` of `TestFileBrowser`. The full storage and the absent holders are simulated in the page.

**Cost.** Opening a file costs three more requests, one of which scans up to 1,000 history records.
