# A download of content that was stored again bypassed the caches

**Found by** a model tester, as a regression of `50b6a7f`. After a delete and a second upload of 64 MiB, each of three gateways fetched the whole file, and again after a restart.

**Cause.** `describeFile` evaluated the tombstone's restriction once for the whole response.

**Fix.** A restricted read of more than one segment fetches one byte from a holder first. The condition for using cached bytes is unchanged.

**Cost.** One more round trip. A block's owner still fetches the forwarded ranges that arrive before a holder has answered it.

**Test.** `TestDownloadOfContentThatIsStoredAgainUsesCaches`. A first version restarted the gateway, and failed at random: the leader repeats a recent delete, which drops the segments that the disk's scan has found by then.
