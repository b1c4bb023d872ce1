# A closed bucket is public until a witness reports

**Found by** a model tester, on real processes, in 3 of 3 runs.

**Symptom.** One gateway and one holder are down during `bucket set --public-read=false`. The coordinators start from
earlier disks with only those two. An anonymous GET answered 200 for all 20 s observed. With the other peers online,
1 of 2 runs answered 200, for 60 ms.

**Cause.** `startPublicScan` does not await the confirmation of the history.

**Failed attempt.** The leader refused that scan until the history was confirmed. Another model tester showed that the bucket was served again after 30 s, when the confirmation stops waiting for absent witnesses.
With one gateway down, an ordinary rolling restart could also give anonymous reads 503 for 28 s, and with most down, until their removal. So the change was undone.

**Rejected.** Awaiting every witness would stop public reads after each restart for as long as any gateway is down.

**Test.** `TestOldDiskDoesNotReopenBucketBeforeWitnessReports` is expected to fail.
