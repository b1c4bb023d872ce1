# `mv -r` to the top of a bucket silently left the directory's marker

**Found by** a model tester of the clients.

**Cause.** The marker's target would be the empty key, so it got no task.

**Fix.** The summary lists it as ignored. It is not deleted, because its metadata has no other name.

**Test.** `TestMoveToTopOfBucketReportsMarker`.

**Cost.** None.
