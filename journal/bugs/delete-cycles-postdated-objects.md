# Each delete and upload of a key dated it a further second into the future

**Found by** a model tester of [the order of objects and markers](object-predated-delete-marker.md). After one upload had spanned a delete, 100 cycles put `Last-Modified` 99 s ahead, and `aws s3 sync` skipped an edit.

**Cause.** An upload skipped the second of its marker's date, and the next marker followed that future date. Every later upload then began in an earlier second than its marker.

**Fix.** The skipped second is that of the marker or of the upload's commit, whichever is earlier. The delete preceded both.

**Test.** `TestDeleteCyclesPostdateObjectByAtMostOneSecond`.

**Cost.** None. Dates still rise by a millisecond for each change of a key.
