# `undelete -r --as-of` exited with 0 and omitted the purged keys of a deleted bucket

**Found by** a model tester of [the fix of undeletes](undo-did-not-undo.md).

**Cause.** The command finds such keys in the change feed. That answered 404 for a deleted bucket, which the command took for an empty feed.

**Fix.** A deleted bucket's feed is served, as its versions are, and the command ignores no error of the feed.

**Test.** `TestUndeleteAsOfNamesPurgedKeyOfDeletedBucket`.

**Cost.** The feed answers 404 only for a bucket that has never existed.
