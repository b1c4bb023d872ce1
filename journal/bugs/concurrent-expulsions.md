# Concurrent `revoke peer` commands skipped `--confirm`

**Found by** a model tester of access control.

**Symptom.** Three commands at once expelled a file's three holders, and all exited with 0.

**Cause.** Each counted the dependent files at one version of the directory, and committed at any later one.

**Fix.** The change names the version at which the files were counted. After a conflict the command counts again.

**Test.** `TestConcurrentExpulsionsKeepLastHolder` in `internal/e2e/revocations`.

**Cost.** One more count for each concurrent change of the directory.
