# Reads got 503 although a good holder was online

**Found by** a model tester of the read path.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A long fetch failed when its slow holder left, though a fast one had returned. | Three quick failures excluded a holder for the whole transfer. | The three attempts only bound how long a transfer waits. A holder is asked again for as long as the transfer waits for another. | `TestReturnedHolderIsAskedAgain` |
| One client's disconnect failed another's download with "context canceled". | A cancelled job was recognised by having no reader. Joining one of its finished segments gave it one, so the read joined its cancelled segments too. | The job's context says whether it is cancelled. | `TestReadJoinsOnlyTheFinishedFlightsOfACancelledJob` |

Removing the limit on attempts was rejected, because two failing holders could then keep a transfer alive without end.

**Cost.** While no better holder is usable, an offline one is asked every 0.8 s.
