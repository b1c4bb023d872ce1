# The audit log missed changes

**Found by** a model tester of access control. The documents admitted the third case.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Most concurrent multipart overwrites had no line. | A read before the commit decided whether a completion replaces an object. | The shard's result says so. |
| `--log-level warn` turned the log off. | Its lines were ordinary ones of level `info`. | They bypass the level. |
| A gateway that crashed after a commit logged nothing. | The only line followed the commit. | A line with `msg=intent` precedes each command that may remove something. |

**Tests.** `TestAuditLogHasEachConcurrentMultipartOverwrite` in `internal/e2e/namechanges`, and `TestAuditRecordIgnoresLogLevel` in `internal/auth`.

**Cost.** Twice the lines. Before catalog version 3, every multipart completion is logged as an overwrite.
