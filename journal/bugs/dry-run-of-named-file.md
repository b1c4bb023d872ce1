# `rm --dry-run` announced a delete that would be refused

**Found by** a model tester of the clients.

**Symptom.** For the hash of a file with names, the dry run said that it would be deleted. The real command got 409.

**Cause.** It checked only that the file exists.

**Fix.** The list of a file's copies has the number of its names, and the dry run fails as the delete would. Earlier servers send no number.

**Test.** `TestDryRunRefusesDeleteOfNamedFile` in `internal/e2e/namechanges`.

**Cost.** The dry run needs the shard's leader, as the delete does.
