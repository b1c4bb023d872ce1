# A held update of metadata undid a later put

**Found by** a model tester of the clients. A proxy delivered an abandoned `put --overwrite` of equal content, which restored the old modification time.

**Cause.** A copy onto itself names the current reference, and such a change skipped the check of `Holdfast-Replaces`.

**Fix.** The update checks that header against the reference that it replaces.

**Test.** `TestHeldRequestOfFailedChangeKeepsLaterUpload/metadata`.

**Cost.** One more request for each update.
