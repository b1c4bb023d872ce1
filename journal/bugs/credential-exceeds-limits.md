# Credentials did what they may not

**Found by** a model tester of the guards.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A credential without `--allow-purge` deleted an unnamed file for good. | The route needed only the permission to delete. Purging was checked only if the file had versions. | The route needs both. |
| An append-only credential aborted, extended or completed another's multipart upload. | Upload IDs were taken for secret, but a listing returns them. | An upload records its creator. Anyone else needs the permission to delete. |
| `--prefix a/smith` could read, replace and purge the object `a/smith`. | The scope included that key for every action, because clients look it up before they list the directory. | The scope excludes it. A read of it gets "not found" without a look at the catalog, so those clients still work and learn nothing. |
| A revoked credential got an invitation, or started a verification, if its body ended after the revocation. | It was checked only at the header. | Every JSON body is followed by another check. An invitation is also checked against the root group's current directory before and after its commit, and its text is withheld if that fails. |
| Changes of metadata and tags had no audit line. Undeletes of deleted keys, backups and invitations had no intent line. | Each path logged by itself. | The action `update`, and the three lines. |
| Nothing connected a move to its new key. | The audit log had only the delete of the source. | The action `move`, with the destination. |
| The dashboard's routes answered a limited token with 401. | The page asked for another token only after 401. | They answer 403, and the page handles both. |

**Tests.** In `internal/e2e/credentials`: `TestEveryRouteAdmitsExactlyItsCredentials`, which now also fails for an operation of either API that has no row,
`TestPrefixHidesObjectWithItsDirectorysName`, `TestRevocationEndsJobWhoseBodyArrivesLater` and `TestEveryAuditedChangeLogsIntentAndResult`.

**Cost.** Scripts that delete by hash need `--allow-purge`, and searches of the audit log need the new actions. An abort by a credential that may not delete takes one more read, and so does an invitation.
An upload from before the upgrade has no creator: any writer can continue it until it ends, but not abort it.
