# `restore` failed on a slow link, and its rerun said that no server had a log

**Found by** a model tester, with 84 shards and three log stores behind 2 Mbit/s. The command gave up after about 25 groups. Its rerun said that none of the servers had a log, although all did.

**Cause.** `checkReadQuorum` worded a store that had not answered as one without a log.

**Fix.** The error names the servers that did not answer. `TestSilentStoreIsNotReportedAsEmpty` shows it.

**Open.** The first failure remains, and no fix was tried. By reading, `restoreGroup` gives each group 30 seconds although all share the link, and the transfers that continue after the command delay the rerun's calls.
