# A deleted file stays after `recover` has merged two of its generations

**Found by** a model that varied the script of [a related bug](derived-mark-stored-as-own.md), with real processes. The code before that bug has it too.

**Symptom.** Holders missed the deletes of both generations, and `recover` ran while every peer with a MAC was offline. Later runs find the MACs, but report the file in `kept_files`. It answers 200 until it is deleted again.

**Cause.** A merge gives the remaining generation this term's mark, because it stands for both uploads. No MAC of a lost history follows that mark.

**Failed attempt.** A merge within one volume kept the higher of the two generations' marks instead of this term's, and `recover` counted the number in an earlier generation's MAC for the file's later deleted generations too.
`recover` then no longer kept the test's file, but it deleted an acknowledged one. A merge that replaces the recorded generation leaves a MAC with the term's number, and an upload in that term gets the same number.
After another restore, that MAC passed for a delete that followed the upload. `TestUploadAfterMergeOutlastsMACOfMergedGeneration` got 404 in both runs with the change, so it was discarded.

**Open.** The file's record would have to keep each merged generation and its mark, apart from clients' acknowledgements, and require a MAC for each.
The peers' marks would need that distinction too, because `recover` adopts them as acknowledgements.

**Test.** `TestDeleteAfterMarkCoversGenerationThatReplacedMarkedOne`, expected to fail.
