# A replaced generation lost its protection against a lying peer

**Found by** `TestDeleteOfFileWithFalseGenerationKeepsFileOfThatGeneration`, which failed in 11 of 12 runs once `recover` [replaced refused files](tombstones-refuse-repair.md). Five honest peers removed the only copies of a file.

**Cause.** `recover` takes a file's generation from peers, and a liar can claim that of another file. So the manifest entry of an adopted generation outlives its purge, and tells the two files apart.
The purge recognized an adoption by a record that ends with the file's own. After a replacement and a delete, the new generation's purge could remove that record first.

**Fix.** The entry of an inherited generation also stays if its file's record names another generation, or none.

**Cost.** One manifest entry for each such generation.

**Test.** The same test, which then passed 24 of 24 runs.
