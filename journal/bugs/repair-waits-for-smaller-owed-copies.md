# A repair waited for all smaller owed copies

**Found by** a model tester, with a peer at 1.5 Mbit/s that was owed 70 photos of 0.9 MB.

**Symptom.** A photo of 2 MB below `floor`, with that peer as its only destination, was repaired after 358 s, against 21 s without the owed copies. By the code, the wait had no bound while smaller files kept arriving.

**Cause.** `ReserveCopyBacklog` gave a slow destination the [smallest files first](refreshes-fill-slow-downlink.md), without ageing, and `CopyFilesRequest` did not distinguish a repair from an owed copy. The earlier random order took from 97 s to over 200 s.

**Fix.** The leader sets `is_urgent` on each transfer that includes a file below `floor`, owed copies too. Urgent files come first, and size orders the files only within each kind.

**Tests.** `TestSlowDestinationGetsFileBesideSmallerOnes`, `TestOnlyCopiesOfFilesBelowFloorAreUrgent`.

**Cost.** A slow peer's other owed copies and releases wait for its repairs. A gateway of an earlier release ignores the field.
