# An acknowledged file answered 404 after `recover`

**Found by** a model tester of the operator's tools. The first case was a known issue.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| All holders of a forgotten file were expired. | A recovery awaited only unexpired peers. | It awaits expired ones too while three or more peers are uninventoried, since they could be all the holders of a file. `--ignore-expired-peers` ends that. | `TestForgottenFileOfExpiredHoldersIsNotAbsent` |
| One holder returned after the recovery had ended, and `recover` verified its copy. | The copy was noted only during a recovery. | It is noted after any rollback. | `TestUnconfirmedCopyIsRecordedAfterRecoveryHasEnded` |

**Cost.** An archive with three volunteers who never return answers 503 for absent hashes, and `fsck` exits with 8, until the operator passes the flag.

**Limit.** No server knows of a peer that is missing from the restored roster and stays offline, so a file that only such peers have answers 404 until one returns and `recover` runs again.
`TestForgottenFileOfUnknownHoldersIsNotAbsent` shows that as an expected failure.
