# An object was stored with the copies of a part

**Found by** a model tester.

**How it showed.** An `UploadPart` was abandoned, and `PutObject` sent the same bytes. The object lacked its further copies for hours.

**Cause.** The second request continued the first one's session, which took `IsPart` from the abandoned body.

**Fix.** The session takes it from the current request.

**Tests.** `TestObjectThatContinuesAbandonedPartGetsAllCopies`.

**Cost.** None.
