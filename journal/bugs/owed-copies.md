# Initial copies were given up, delivered late, or delivered twice

**Found by** model testers.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A holder that was still loading its indexes never got its copy. | Three failures cancelled it, so that repair would stop counting on it. | It stays owed. After two failures it no longer postpones a repair, and its backoff is separate from repair's. | `TestCopyStaysOwedWhileItsHolderRefusesWrites`, `TestUndeliveredCopyDoesNotPostponeRepair` |
| Content that was deleted and uploaded again while its holders were off stayed at four copies. | Only holders with a usable slot were owed the file. | Holders without one are owed the rest of `target`, and get a slot when one is free. | `TestContentUploadedAgainReachesTargetAfterOldHoldersReturn` |
| A file with one reachable copy waited 102 s for its owed copies. | The wait grew with the volume's size. | It is at most 7 s, and 2 s for a file below `floor`. | `TestOwedCopiesOfFileBelowFloorAreDeliveredAtOnce` |
| A holder with a slow downlink got a file twice. | The leader assumed 2 MiB/s. | It waits while the gateway renews the upload. | `TestCompletionWaitsWhileGatewayRenewsUpload` |

An assessment of an older version of the volume could also restart the timeout of a committed upload, which delayed drops for 30 s. `trackUploads` now
uses the current version; `TestReleaseEndsWhileFilesAreDeleted` showed it.

**Cost.** A holder that keeps refusing is tried about once a minute, and after eight refusals ever more rarely.
