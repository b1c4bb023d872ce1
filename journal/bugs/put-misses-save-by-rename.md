# `put` exited with 0 for a file that was saved by a rename during its upload

**Found by** a model tester of the clients.

**Symptom.** An editor renamed a new version onto the path during the upload. `put` stored the complete earlier version, and reported no failure. A save in place was reported.

**Cause.** The check for a modification asked the open file, which the rename leaves unchanged.

**Fix.** The command also compares the file that the path has now. The Go client does not, because the name of a caller's `*os.File` may no longer be its path.

**Test.** `TestUploadFailsForFileThatIsSavedByRename` in `internal/cli/transfer`.

**Cost.** One more `stat` call for each check, of which a file has a few.
