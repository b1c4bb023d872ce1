# A closed bucket is public until a witness reports

**Found by** a model tester, on real processes, in 3 of 3 runs.

**Symptom.** One gateway and one holder are down during `bucket set --public-read=false`. The coordinators start from
earlier disks with only those two. An anonymous GET answered 200 for all 20 s observed. With the other peers online,
1 of 2 runs answered 200, for 60 ms.

**Cause.** `startPublicScan` used only `AllowIncompleteListings`, so it did not await the confirmation of the history.

**Fix.** That scan sets `needs_confirmed_history`, and the leader refuses it until the witnesses have reported. A gateway or leader of an earlier release keeps the fault.

**Rejected.** `may_lack_names` stays true until a recovery ends, so a bucket that the operator opened again would answer 503 for that time.

**Test.** `TestOldDiskDoesNotReopenBucketBeforeWitnessReports`.

**Cost.** After a restart of most coordinators, anonymous reads by name get 503 for as long as absent names do.
