# `restore` failed on a slow link, and its rerun said that no server had a log

**Found by** a model tester, with 84 shards and three log stores behind 2 Mbit/s. The command gave up after about 25 groups. Its rerun said that none of the servers had a log, although all did.

**Cause.** `checkReadQuorum` worded a store that had not answered as one without a log.

**Fix.** The error names the servers that did not answer. `TestSilentStoreIsNotReportedAsEmpty` shows it.

**Cause of the first failure.** The stores confirm a new leader over the link that the other groups' logs fill. That wait had the timeout of one call, counted from before the group's own transfer.

**Second fix.** `--wait` bounds it, like the other waits for the coordinators. A coordinator that keeps refusing the restore still ends the command after the shorter timeout. The tester's case then succeeded in one run of under 140 s.

**Test.** `TestRestoreWaitsForLeaderBeyondCallTimeout`.

**Cost.** A group that is restored but never gets a confirmed leader fails after `--wait`, by default 30 minutes.
