# Two tests failed in their set-up on an overloaded machine

**Found by** test runs, once each. A paused process reproduces each message, and both results are then as documented. The original runs recorded no pause, so the causes are not proven. A second possible cause of the missing copy is fixed.

## An upload was refused with no accepting peer online

`TestReadFromOnlyHolderSurvivesAnyStalledConnection` got 503 before its first fault, at a load average of about 250.

Every link to its gateways passes through a proxy in the test process. If that process does not run for 3 s, the coordinator closes its three connections as silent, and every peer is unknown until a watch succeeds again. No server logs that. An upload in that interval is refused, and the test's client makes one attempt.

| `SIGSTOP` of the test process | Result |
| --- | --- |
| 4 s, before an upload | The same message in 3 of 3 runs |
| 4 to 7 s, during an upload | Another 503 in 5 of 5 runs, with no warning in the logs |
| 1 s | The one run passed |

Ruled out by reading the code and the logs:

- An early return of `localcluster.Start`. It waits for the lowest counts of all shards, which come from the table that placement reads.
- A replaced roster or a paused coordinator's `skipPause`. Both read every peer again before the table can be used.
- Peers marked as slow. The leader would have logged a warning.
- An old health report from the loading of an index. New peers have no packs to load.

Not ruled out: less than 2 GB free on the disk that the peers share, or a stall of that disk for 10 s. The peers' logs were not kept.

## A file had seven of eight copies

`TestAcknowledgementOutlastsCompletionOfLaterGeneration` kills three of eight holders, deletes the file, uploads it again, and expects a copy on each of the five running peers. One was missing after 60 s.

Pausing one of the five from 5 s before that upload until 1 s after it gave the same failure. Pauses that began 0 s and 1 s before it passed. Each ran once. With the test's heartbeat interval of 1 s, that peer is offline at the upload. The file has four reachable copies, which is above `floor`, so no repair adds a fifth.

### A second cause: a holder that is being dropped

`TestFilesDeletedInLossCanBeForgotten` later had five of six copies after the same steps, with every peer running. The first guess, that a holder with an uncommitted removal gets no slot, was wrong: it gets one first.

A holder that has removed a volume's last file is dropped. While another holder has yet to remove that file, its content returns to the same volume. The peer that is being dropped can be neither a target nor a new holder. With no other peer or no spare slot, the upload was committed with a vacancy, which nothing records. `TestUploadDuringDropOfEmptyHolderGetsTargetCopies` reproduces both cases in the leader's simulation. The failed runs on real processes did not record their holders' states.

Such an upload now waits up to 2 s for the drop. Two options were rejected without a trial: an undelivered copy would end with the holder's record, and a second drop request from the upload would race with that of maintenance.

That wait left the vacancy if the drop took longer, or if the holder was staged. The first option now replaces it: such a holder owes the copy, and when its drop or fence is committed it stays as a holder without slots.
Another peer takes the copy first if it can. `TestUploadBesideStagedHolderGetsTargetCopies` covers the staged holder.
