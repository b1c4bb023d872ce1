# `find --stored-since` missed an upload that spanned its time

**Found by** a model tester. A job that asked for everything since its last run never saw a multipart upload that had begun before that run.

**Cause.** The filters used `stored_at`, which is [the start of the upload](version-dates.md).

**Fix.** They use the time of the commit, which an object now has as `written_at`.

**A wrong first fix** changed `stored_at` itself. An earlier tester's script then failed, because clients take that field for `Last-Modified`.

**Test.** `TestMultipartObjectIsStoredAtItsCompletion`.

**Cost.** One more field in each listed object.
