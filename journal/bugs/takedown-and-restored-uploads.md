# After a loss, an unfinished upload kept takedowns pending, or was aborted by one

**Found by** a model tester, who showed the first symptom on real processes. The second was a lead from reading the code, which the new test reproduced.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A backup had a multipart upload that was completed later. After its restore, every takedown of content that the archive lacked stayed pending. | Such a takedown reads every unfinished upload, and retried one whose parts' files were gone until it expired. | An upload with an absent part does not have the content, and is skipped. |
| An [inherited takedown](takedown-lifted-by-nobody.md) aborted an upload of its content, which could have followed a lost lift. | Its last step ignored `is_inherited`. So did the abort that follows a refused completion. | It keeps the upload, and stays pending with `awaits_request`. A repetition aborts the upload, and after a lift it can be completed. |

**Tests.** `TestRestoredUploadWithoutPartFilesDelaysNoTakedown` and `TestInheritedTakedownKeepsMatchingUploadUntilLiftOrRepetition`. Both fail without the fix, and so does the tester's script.

**Cost.**

- A restored part without copies is unavailable, not absent, until `recover --forget-lost`. Those takedowns wait until then.
- A part that another takedown hides counts as absent. After that one's lift, the upload stays until its completion is refused or it expires.
- No shard records that an upload is kept, so only the receipt shows it, and `recover` does not. Each gateway reads the parts once, and remembers the match in memory.
