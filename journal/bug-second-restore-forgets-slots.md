# A second restore forgets the slots of offline holders (open)

**Found by** a model tester, with real processes.

**Symptom.** A file that `recover` had deleted was uploaded again while four old holders were offline. After a second restore, repair made 15 copies at a limit of 12, and `over_limit_files` was 0.

**Cause.** Such an upload goes to [another volume](bug-upload-covers-forgotten-generation.md), and only the catalog knows that the old holders keep slots there. The second `recover` records the file without them.

**Not fixed.** `recover` would have to transfer the slots too. The transfer at the upload stays, because without it one offline holder refuses the upload after any restore.

**Test.** `TestCopyLimitOutlastsSecondRestore`, an expected failure.
