# Repair replaced a file's only copy in a second time zone with one in the first

**Found by** a model tester: the small zone's holder left beside three empty peers of its zone, and 55 to 67 of 150 files were then unreadable while the large zone slept.

**Cause.** A repair required only a missing churn group. The cost preferred the small zone, but any other peer was taken while its peers were busy, and the files ended at `floor`.

**Fix.** A routine repair requires a missing zone and network too, of peers under their load limits. Only the copy that ends the repair waits for a busy one, so that one slow volunteer cannot hold back the others.

**Test.** `TestCopyThatEndsRepairWaitsForBusyPeerOfMissingZoneOrNetwork`. The tester's case has 0 unreadable files, in 2 of 2 runs.

**Cost.** A volume can stay one copy short while a small zone's peers are busy. In 60 days of 600 members on seed 101, repair is unchanged. Unreachable time went from
0.40 to 0.68 ppm for `tiered`, and from 2.37 to 2.68 for `slow`; one seed cannot tell that from chance.
