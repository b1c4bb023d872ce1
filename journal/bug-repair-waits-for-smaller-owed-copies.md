# A repair waits for all smaller owed copies (open)

**Found by** a model tester, with a peer at 1.5 Mbit/s that was owed 70 photos of 0.9 MB.

**Symptom.** A photo of 2 MB below `floor`, with that peer as its only destination, was repaired after 358 s, against 21 s without the owed copies. By the code, the wait has no bound while smaller files keep arriving.

**Cause.** `ReserveCopyBacklog` gives a slow destination the [smallest files first](bug-refreshes-fill-slow-downlink.md), without ageing, and `CopyFilesRequest` does not distinguish a repair from an owed copy. The earlier random order took from 97 s to over 200 s.

**Not fixed.** No attempt was made, for lack of time. Repairs could rank before owed copies, with the order by size only within each kind.

**Test.** `TestSlowDestinationGetsFileBesideSmallerOnes`, expected to fail.
