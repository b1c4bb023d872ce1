# An acknowledged file answered 404 after `recover`

**Found by** a model tester of the operator's tools. The first case was a known issue.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| All holders of a forgotten file were expired. | A recovery awaited only unexpired peers. | It awaits expired ones too, [even one](last-copy-on-expired-peer.md). `--ignore-expired-peers` ends that. | `TestForgottenFileOfExpiredHoldersIsNotAbsent` |
| One holder returned after the recovery had ended, and `recover` verified its copy. | The copy was noted only during a recovery. | It is noted after any rollback. | `TestUnconfirmedCopyIsRecordedAfterRecoveryHasEnded` |
| The offline holders had joined after the backup. | Only the roster's peers were awaited. | `recover` records every peer that a gateway has seen, and those that the roster lacks count as expired. | `TestRecoveryAwaitsHoldersThatOnlyGatewaysKnow` |

**Cost.** An archive with a volunteer who never returns answers 503 for absent hashes, and `fsck` exits with 8, until the operator passes the flag.

**Limit.** If the gateways' disks are lost too, nothing records that such a peer exists. Every reachable machine is then in the same state as if those peers had never joined and the file had never been uploaded,
and in that history 404 is the right answer. So no fix exists, except to answer 503 for every absent hash for ever. Requiring `--ignore-expired-peers` after every such restore would only move the same 404 behind a flag, because nothing could tell the operator whom to wait for. No byte is lost: the file answers 404 until one holder returns and `recover` runs again.
`TestForgottenFileOfUnknownHoldersIsNotAbsent` shows that as an expected failure.
