# A refused delete by hash had purged versions

**Found by** two model testers, of the clients and of histories.

**Symptom.** A delete by hash answered 409, and the content's retained versions were gone. With an upload of the same content within 30 ms, 194 of 382 refusals did that.

**Cause.** The gateway compared two counts that it had read at different times, purged the versions, and only then asked the file's shard, which could still refuse.

**Fix.** The file's shard decides first, on condition that its references are unchanged since the gateway found them all to be versions. Nothing refuses the delete afterwards. The shard defers
undeletes and copies of those versions until the delete ends, and an upload counts as following it. S3's removal of a delete marker, which revives a version without the file's shard, now holds a reference meanwhile.
The request has one version for `Holdfast-Replaces`, so it gets no second 428 after the purge. A file with names is refused at once, however often they change.

**Rejected.** Deleting the file with the decision would leave versions without a file after a crash. Recording the request key with the decision would answer 204 to the retry of an unfinished purge.

**Tests.** `TestDeleteByHashThatRacesWithNewNameIsAtomic`, and `TestBegunDeleteDefersReferencesAndYieldsToUpload` for the shard's cases.

**Cost.** One more commit, and the versions' references in the gateway's memory. Two more commits for S3's removal of a key's latest entry. A delete that fails with 503 may have purged some versions, and defers undeletes of
that content for a minute; its retry decides again, so it gets 409 if the content has a name by then. Below catalog version 5, the delete of a file with versions gets 503.

## Three further races

A model tester then broke that fix three times on real processes, each without a fault.

| Race | Result | Cause | Fix |
| --- | --- | --- | --- |
| S3 removes two versions, which uncovers a third. | 409 after the purge of versions and of the hash reference, in 10 of 22 races | The gateway held the version that was the latest retained one when it read. | The change names its hold. The shard refuses to uncover another file's version, or one whose hold was aborted, and the gateway holds again. |
| Two attempts of one request run beside the delete of the last name. | Both got 409 and the file was gone, in 7 of 153 | One recorded its refusal after the other's decision. | While a delete is begun, another gets 503 instead of 409, which is not recorded. |
| An upload that is then refused runs beside an undelete. | 204 and the content stayed, in 6 of 2,351 | The upload's commit ended the deferral. | Only the delete's end, or its minute, ends the deferral. The upload is noted, and the delete aborts it unless it has a name. |

So between a decision and its end, no version gains a name and no refusal is recorded. The tester's three scripts then had no wrong result in 169, 341 and 505 races.
The tester's fuzzer still had one in 864: all attempts got 409, beside a refused upload that, by the code, had stored the purged file again. So the shard also records the decision's time under its request key, and does not refuse that request while it has that record
(`TestBegunDeleteIsNotRefusedForLaterUploadOfItsFile`). It then had no wrong result in 1,590 races.
`TestRemovalOfTwoVersionsRestoresNoContentOfBegunDelete`, `TestRemovalUncoversOnlyHeldVersion` and `TestBegunDeleteDefersReferencesAndYieldsToUpload` fail without the fixes.

The 503 follows the command's deadline, and so takes 5.5 s; 10 of the 341 races had one. A gateway of the fourth release names no hold.

## Interrupted deletes, copies and attaches

A further model tester showed a regression of that fix: after an interrupted delete, copies and moves of a newly uploaded name got 503 for a minute. A new reference now passes if its source's is later than the decision, and an upload has followed that.
The delete's retry also got 409, although it had purged 1,024 of 2,000 versions. If an upload has followed its recorded decision, it now purges the earlier versions and succeeds (`TestUploadAfterInterruptedDeleteByHashIsUsableAndOutlastsItsRetry`).
The tester then showed the same 503 for a completion and for the removal of a delete marker, which now name their sources too.

A copy of a retained version could also succeed beside a delete that got 204, once a refused upload had stored the file again. It now reads the version again after it has its reference, which costs one read (`TestCopyOfPurgedVersionFailsAlthoughItsFileIsStoredAgain`).

An `attach` read the file and then uploaded it, so it stored content again that a concurrent delete had removed: 214 of 748 races had 204 and 200. It now adds its reference to the stored file first, as a copy does, and uploads with that reference.
None of 1,640 races then had that result (`TestAttachmentBesideDeleteByHashIsAtomic`). It costs an attach one more commit.

A model tester showed two regressions of that change on real processes:

- After an accepted loss, 40 of 40 attaches of unrecorded files got 404, although reads served them. If the shard has had a loss, and no delete of the file by hash since, the attach now uploads the content without that reference (`TestUnrecordedFilesCanBeAttached`).
  So, by the code, an attach of an unrecorded file can still succeed beside its delete by hash.
- After an interrupted delete, an attach of content that was uploaded again got 503 for a minute. It now passes if the file has a hash reference, which only a later upload can have given it (`TestUploadByHashAfterInterruptedDeleteCanBeAttached`).
  After an upload by name it still waits, because the file's shard cannot tell whether that upload was refused (`TestUploadByNameAfterInterruptedDeleteCanBeAttached`, an expected failure).

## A retry that deleted a later upload

**Found by** a model tester, who killed a gateway after it had purged 1,024 of 2,000 versions, uploaded the content by hash, and retried the delete with its `Idempotency-Key`. The retry got 204, and the upload then got 404. So did a later upload by name that had become a retained version.

**Cause.** The retry used its recorded decision only if the file had an object or a part. Otherwise it decided again, or ran as a plain delete if no version was left, and so took effect twice.

**Fix.** Once an upload has followed the recorded decision, the retry always finishes that decision. Without such an upload, it deletes the file as before.

**Test.** `TestRetryOfInterruptedDeleteByHashKeepsOnlyLaterUploads`, whose three cases with an upload fail without the fix. The tester's script passes on real processes in both of its cases.

**Cost.** Such a retry needs every shard even if no version is left. A version counts as later by the time in its reference, so the retry still purges that of an upload by name that began before the decision.

## An undelete after an interrupted delete

**Open.** That tester also killed a gateway after it had purged 1,024 of 2,000 versions, and undeleted one of the rest after the minute. Neither 204 nor 409 is then true, so the delete's retry gets 503, and nothing finishes the purge.
The hash reference is gone, so the content goes with its last name or version. The 503 ends in two ways:

- Someone deletes that name. On real processes, the retry then got 204, no version remained, and the read by hash got 404.
- The request's record ends, after one to two hours. The shard then refuses the retry with 409, as it does any new request, although versions are purged. That ran only in the shard's test.

**Failed attempt.** A reference that is added after the minute counted as following the delete, as an upload does. On real processes, the retry then purged the other versions and got 204, but a read by hash still got 200.
So a successful delete left content that nobody had uploaded again. That is a wrong answer in place of a refusal, and was dropped.

**Not built.** A deferral without an end would refuse every undelete of those versions if the client never retries. A leader that finishes the purge would need all shards within that minute, or the same deferral.

**Test.** `TestRetryOfInterruptedDeleteEndsAfterUndelete` is the expected failure.

## A refused retry after an accepted loss

**Open.** A model tester accepted a loss, ran `recover --finish`, and killed a gateway after its delete had purged 1,024 of 1,600 versions. After an upload of the content by name, the retry with the same `Idempotency-Key` got 409, which promises that nothing changed.
That showed in 4 of 4 runs on real processes at 37fba265, and also at 9dc40cd5. Without the loss, the retry got 204 and purged the rest.

**Cause.** `fileDelete.beginDelete` calls `correctReferences` whenever the shard has had a loss, which is permanent. That call refuses a file with a name before the retry looks at its recorded decision.

**No fix was built,** for lack of time. The tester suggests skipping that call if `FollowedDecisionMs` is set. A trial build with that condition ended the symptom in one run of the test, and ran nothing else.

**Test.** `TestRetryOfBegunDeleteAfterLossIsNotRefusedForLaterName` is the expected failure.

## A refused upload beside a delete after an accepted loss

**Open.** A model tester deleted content from before an accepted loss by hash, beside an upload of it that `If-None-Match: *` refused. Each content had one retained version, and there was no fault.
In 296 of 943 races on real processes at 37fba265, the delete got 204 and a read 8 seconds later got 200. None of 244 did without the loss. The release f7709667 has the bug too.

**Cause,** by the code. The removal of each version's reference calls `pinIfInherited`, which restores the hash reference that the decision had cleared. The refused upload sets `IsUploadedAfterDelete`, so `removeOrEndDelete` takes that reference for a later upload's, and keeps it.

**No fix was built,** for lack of time. The tester suggests not pinning a file while `DeleteBegunMs` is set, which may also fix the next bug.

**Test.** `TestDeleteByHashAfterLossRemovesFileDespiteRefusedUpload` is the expected failure.

## A retry that leaves content from before an accepted loss

**Open.** A model tester killed a gateway once its delete had purged all versions of content from before an accepted loss. An upload of that content was then refused with 412.
The delete's retry got 204, and all gateways still served the content, also after `recover --finish`. That showed in 6 of 6 runs on real processes at 37fba265, and in neither of 2 without the upload.

**Cause,** by the code. The purge pins the file, as in the previous section, and the refused upload counts as following the decision. The retry then only finishes that decision, and so keeps the hash reference.

This is a regression of f77e9b42, the fix for [the retry that deleted a later upload](#a-retry-that-deleted-a-later-upload). Before it, a retry that found no version ran as a plain delete.
That commit was kept because the loss that it fixed is worse: it destroyed an acknowledged upload, and needed no accepted loss.

**No fix was built,** for lack of time.

**Test.** `TestRetryOfBegunDeleteAfterLossRemovesFileDespiteRefusedUpload` is the expected failure.
