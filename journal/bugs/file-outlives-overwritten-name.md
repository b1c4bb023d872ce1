# A file outlived a name that had just been overwritten

**Found by** a model tester of the removal of bytes.

**Symptom.** After a put, an overwrite and a delete of one name, the content was readable by hash for up to a second.

**Cause.** An overwrite released the replaced reference in the background. The delete then did not remove the file's last reference.

**Fix.** The shard returns the replaced reference, and the gateway removes it before it answers. Looking for released references at the delete instead would miss those in other shards.

**Test.** `TestFileEndsWithANameThatWasJustOverwritten` in `internal/e2e/namechanges`.

**Cost.** One more Raft entry before an overwrite's answer, and up to 2 s while the old file's shard is down. The release then continues in the background.
