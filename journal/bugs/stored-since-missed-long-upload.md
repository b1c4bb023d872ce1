# `find --stored-since` missed an upload that spanned its time

**Found by** a model tester. A job that asked for everything since its last run never saw a multipart upload that had begun before that run.

**Cause.** `stored_at` and its filters used the date of `Last-Modified`, which is [the start of the upload](version-dates.md).

**Fix.** They use the time of the commit, which the shard now returns too. `Last-Modified` is unchanged.

**Test.** `TestMultipartObjectIsStoredAtItsCompletion`.

**Cost.** The two dates of an object can differ.
