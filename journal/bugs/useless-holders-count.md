# Holders that were of no use kept a file from being repaired

**Found by** model testers.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A file on three distrusted holders was not repaired. | Without a trusted copy, all were passed to the policy, which counted them. | It gets one, as the source. | `TestFileOnThreeDistrustedHoldersIsRepaired` |
| Holders at 4 kbit/s counted toward `floor`. | An audit that times out is no result. | A holder whose usable uplink needs over 20 s for a chunk does not count. It stays a source of last resort. | `TestHolderThatCannotDeliverChunkInTimeStopsCounting` |
| One file's reserved last slot blocked the others of its volume. | The policy saw one file for each volume. | It sees one for each set of files with equal holders, eight at a time. | `TestFileWithReservedLastSlotDoesNotBlockRepairOfOthers` |
| Copies with different bad chunks were never combined. | Repair needed an intact copy on record. | `startReconstruction` reads the file from the damaged holders, and if that succeeds writes one copy. | `TestCopiesWithDifferentBadChunksAreCombined`, `TestLostFileTakesNoSlotAndIsReadRarely` |

Both the declared and the usable uplink must be low. The first includes the monthly cap, under which a peer still sends at full speed, and the second can be older than a raised limit.

A peer that is this slow without a limit of its own is [found by a probe](slow-holder-without-limit.md).

**Cost.** A reconstruction reads the file twice. A file that is lost is read again after 2 s, doubling to about an hour.
