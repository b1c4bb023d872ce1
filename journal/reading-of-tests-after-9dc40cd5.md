# Reading of the tests that changed after `9dc40cd5`

A model reviewer, which wrote none of these changes, read every change from `9dc40cd5` to `1d8e33ab` to a test that existed, and to `internal/lab/check`.
A verdict rests on reading, unless it names a run. No planted bug was run. The reviewer's own changes had no second reader.

| Test | Change | Verdict |
| --- | --- | --- |
| `e2e/recovery` `TestRestoreAfterTwoDescendantsKeepsItsDeletes` | An ordinary test, with one `recover --finish` instead of repeated runs of `recover` | **Weaker, and restored.** The end of the recovery could hide a late return of the file. It again repeats `recover`, and forbids 200 until the copies are gone. |
| `e2e/recovery` `TestRetryOfInterruptedDeleteByHashSucceedsBeforeRecoveryEnds` | An ordinary test | **It had lost** the requirement that the recovery then ends without a recovered file. That is back. |
| `e2e/recovery` `TestUploadBeforeRecoverGivesDanglingNameItsReference` | An ordinary test, with three names. `6ab3a25e` adds a sweep before the last purge. | **It had lost** the read of the name before the other's purge, which is back. The sweep narrows only an assertion that the old test lacked: without it, the content can stay, as [the manual](../docs/recovery.md) says of a file from before the loss. |
| `e2e/recovery` `TestAbandonedBackupKeepsCopyWithoutLaterPosition` | An ordinary test, with three online peers instead of one | Stricter: each must keep its copy. It needs three for the upload that shows that removals are being sent. The case with `--finish` is an expected failure. |
| `catalog` tests of inherited takedowns; `e2e/recovery` `requireBothFilesBlocked` (`41802aeb`) | A block that keeps the file and its names, instead of a lift | The old tests asserted the bug. As strict about the kept data. The read of the kept file has moved to `TestSuspendedTakedownHidesFileAndKeepsNameUntilLift`. |
| `shardleader` `TestRepeatedTakedownAtEarlierGatewayAfterLossRemovesCopies` (`41802aeb`) | An ordinary test, in which the earlier gateway is refused and an upgraded one repeats the takedown | **Another requirement:** the earlier gateway removes nothing, but no longer reports success. It cannot be as before, because its request looks like a resumption, which must remove nothing. |
| `e2e/recovery` `TestShardThatAloneHadLossServesNoBlockedFileBeforeRecover` (`41b11db3`) | It waits for 404 instead of reading once after 5 s, and adds a recorded file. | **Looser in time,** which a test cannot judge on a loaded machine. The interval has its own expected failure, `TestShardThatLacksTakedownServesNoContentBeforeResumption`. |
| `e2e/recovery` `TestRecoverRestoresTakedownThatNoLeaderResumes` (`41b11db3`) | It also requires a suspended takedown. | Stricter assertions, but a leader can now resume the takedown first, so a pass no longer shows that `recover` did. No setting stops that leader. |
| `e2e/takedowns` two tests of receipts (`e0709c9d`) | 7 and 8 names instead of 5 and 6 | As strict: the exact list is still compared, and has the two parts. |
| `e2e/namechanges` `TestMoveThatExpiresAfterItsCopyKeepsSource` (`2f7768e1`) | 503 instead of 428 after the copy | The old test was wrong, because 428 promises that nothing changed. Stricter: the source must still stay, and the retry must finish. |
| `lab/check` planted `EmptySlotsBlockRepair` (`175002fc`) | A second edit lets an upload give a slot to a full peer. | As strict for the checker's rule. Its script no longer shows the first edit alone, because the product avoids that state. |
| `lab/check` `readWithoutCoordinators` (`175002fc`) | More files, and more reads after the leases' end | Stricter: the first read remains. |
| `lab/check` rules (`a8bd10ae`, `ff3dd770`) | Two exemptions are gone. Five cases of `TestRules` became one. | Stricter. The exempt case is now a violation, and the other four tested the borders of the exemption. |
| `shardleader` `TestWipedHolderGetsOnlyUnreportedInitialCopyAgain` | Split into three ordinary cases and an expected failure | Stricter |
| `recovery` `TestSecondLossWithinSecondHasHigherBallot` | An ordinary test on real processes | As strict, with the same comparison. Whether it fails without the fix depends on the speed of four restores. |
| `catalog` `TestBegunDeleteDefersReferencesAndYieldsToUpload` | An upload no longer ends the deferral. | The old test asserted the bug. The upload must still stay, and the deferral must end with the delete. |
| `catalog` `TestOriginThatDescendsFromBackupThroughTwoRestoresIsNotReported`; `gateway` `TestRefusedUploadIsNotServedAfterItsHolderRestarts`; `names` `TestOverwriteFitsAfterConcurrentDeleteOfItsKey` | Ordinary tests, each with an expected failure for the rest | Stricter |
| `e2e/namechanges` `TestPipelinedUploadsOfOneKeyAllSucceed`, `TestAttachmentBesideDeleteByHashIsAtomic`, and two tests of interrupted writes | Ordinary tests | Stricter. The last two no longer run a sweep. |
| `peerposition` `TestSealedPositionFitsRecordOfReleasedPeers`; `e2e/credentials`; `e2e/failover` | More cases or assertions | Stricter |
| The other changed files | A helper, a message, or an ability of a mock | No effect on an assertion |
