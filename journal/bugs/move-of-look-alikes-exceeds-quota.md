# `mv -r` in a nearly full bucket stopped at two spellings of a directory

**Found by** a model tester of the clients. The dry run passed, and the move and every rerun ended with 403.

**Cause.** A move first [copies one key of each spelling](undo-did-not-undo.md), so that a rerun keeps them apart. A copy is charged in full, and its refusal ended the command.

**Fix.** A refused copy no longer ends the move. Keys that share only a look-alike directory move without it, because a rerun can at worst merge those directories. Whole keys that look alike stay in the source together
and are reported as failed, because a rerun with `--overwrite` could replace one by the other. The dry run checks their copies against the quota.

**Rejected.** Ignoring every refusal, or moving the first keys instead of copying them, leaves that overwrite possible. A directory marker needs no space, but would stay behind.

**Tests.** `TestLookAlikeDirectoriesMoveInFullBucket` and `TestLookAlikeKeysStayTogetherUntilTheirCopiesFit`.

**Cost.** In a full bucket, the rerun of an interrupted move can give two look-alike directories one spelling.

**What remains.** Whole keys that look alike still need room for their copies (`TestLookAlikeKeysMoveInFullBucket`, an expected failure). The dry run does not count the copies for directories, so the move can need a second run.
