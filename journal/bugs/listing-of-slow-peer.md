# A slow peer's listing always timed out

**Found by** a model tester.

**How it showed.** With 14,400 small files in a volume and peers at 100 kbit/s, an excess and a leave never ended.

**Cause.** The listing takes 42 bytes for each file, had one timeout of 30 s, and began again at each retry.

**Fix.** These callers need only generations, so they take the inventory's set. Other listings have a timeout for each page, and the removal of dead files starts at the first dead generation.

**Tests.** `TestExcessAndLeaveEndWithoutListingOfFiles`.

**Cost.** None. On real processes the leave takes 2 s, and the excess 76 s, for the proofs of 14,400 files.
