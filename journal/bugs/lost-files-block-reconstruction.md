# Two lost files blocked the reconstruction of later ones

**Found by** a model tester of the core, with bad sectors on all online holders of a volume.

**Symptom.** Two photos were damaged in the same chunk on both online holders, and a third in different chunks. The third was readable, but still had no
intact online copy after 180 s.

**Cause.** A reconstruction first read all its files in one copy job, which ends at the second batch that fails. Every attempt stopped at the same two batches.

**Fix.** The next attempt continues with the files that the last one did not read. A first fix read all batches in one attempt, which [delayed the write](reconstruction-waits-for-lost-files.md).

**Cost.** Each pass reads every lost file of the volume up to its damage, twice. The delay between attempts doubles after each pass without a readable file, up to 68 minutes.

**Test.** `TestLostFilesDoNotBlockReconstructionOfLaterFile`.
