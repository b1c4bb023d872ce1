# An upload got targets for a deleted generation

**Found by** the history checker, run by a model: 5 lasting copies at a limit of 4.

**Cause.** An intent for known content read the file's record before a delete, and chose its targets after it. The delete had cleared
the holders' `Unreserved` sets, so the holders without a slot looked writable. Only the hourly inventory removed their copies.

**Fix.** `planUpload` returns no targets unless the generation is live or pending in the same version of the volume. The gateway begins again.

**Test.** `TestIntentHasNoTargetsForGenerationThatWasDeletedMeanwhile`.

**Cost.** None.
