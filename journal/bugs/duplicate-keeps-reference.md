# A duplicate's reference kept a file after its last name

**Found by** a model tester of [an earlier fix](duplicate-completion-keeps-move-source.md), which extended it from puts to completions. After a duplicate and a delete, 14 of 100 files were served by hash for up to 1 s.

**Cause.** The duplicate's unused reference was removed only in the background.

**Fix.** Every repeated write removes it before it answers, like a replaced one. After a failure or 2 s, that is still left to the background.

**Test.** `TestDuplicateRemovesItsReferenceBeforeItAnswers`. **Cost.** One more commit for a duplicate.
