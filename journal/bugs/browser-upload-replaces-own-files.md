# The files of one upload replaced each other in the file browser

**Found by** a model tester.

**How it showed.** Of three photos with one name, two failed, and Replace then reported both as uploaded. Replace also gave no warning in a bucket without retention, and empty directories vanished.

**Cause.** A conflict with a file of the same upload was treated as one with a stored object.

**Fix.** Only the first file of a name is sent, in either normalization. Replace asks if it is final. A dropped directory keeps its empty ones. A browser's directory chooser does not reveal them, so there the job can only say so.

**Test.** `replacing`, `video` and `camera` of `TestFileBrowser`.

**Cost.** Replace costs one more request.
