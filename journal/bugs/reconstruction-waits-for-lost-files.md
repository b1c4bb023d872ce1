# A reconstruction waited for the read of every lost file

**Found by** a model tester of the [fix for lost files](lost-files-block-reconstruction.md).

**Symptom.** A reconstructible photo preceded eight lost ones, on holders at 5 Mbit/s. It had three copies after 136 to 161 s, against 55 to 76 s before that fix.

**Cause.** An attempt read all batches before it wrote anything. The next one read only lost files, and postponed the volume's repairs meanwhile.

**Fix.** An attempt again ends at its second failed batch. The next one continues with the files that were not read.

**Cost.** A file waits one retry delay for every two lost batches before it. A new leader starts with the first file.

**Test.** `TestReconstructionWaitsForAtMostTwoLostBatches`.
