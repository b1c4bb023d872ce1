# A change of the directory was applied twice

**Found by** a model that read the code.

**Symptom.** A command's change committed, and its response was lost. If another operator undid it before the repetition, it was applied again: a readmitted peer was expelled, an
expelled one readmitted, or a revoked credential worked again. `settings raise` could report a refusal of its own successful change.

**Cause.** The repeated call got `CodeAborted`, because its own first attempt had raised the version. `UpdateDirectory` and `revoke peer` took that for "not applied", and sent the change with the new version.

**Fix.** Each change has a random operation ID, which the root group records when it changes the directory. A repetition then succeeds without effect. Before catalog version 3 there is no record, so a
change is repeated only at the next version, which is either its own or proves that it had no effect. Otherwise the command exits with 4 and says that the outcome is unknown.

**Test.** `TestRepeatedDirectoryUpdateKeepsLaterChange`, `TestOvertakenDirectoryUpdateIsApplied` and `TestUnrecordedUpdateIsRepeatedOnlyAtNextVersion`.

**Cost.** One key of 9 bytes for each change, kept for good. Until every coordinator is upgraded, a command that races with other changes can exit with 4.

## The other repeated calls

`clusterclient` repeats every call to a leader after a lost response. These change state. The table comes from reading the code.

| Call | Effect of a repetition after later changes |
| --- | --- |
| `DeleteFile` by hash; `ChangeName`; a client's `SetBucket`; `CommitUpload` by hash | None. The shard records the request key or the operation ID, and the gateway's own retry keeps it. |
| `DeleteFile` of a reference, `AbortReferences`, `SettleReferences`, `CancelChange` | None. A reference belongs to one change. |
| `SetBucket` between shards | None. Only a higher version is stored. |
| `AddReference`, `CommitUpload` with a reference | It can restore a deleted name's reference until the sweep, which keeps the file [for about an hour](../../internal/gateway/README.md#delayed-calls). |
| `BeginUpload` | At most a new pending generation, which is aborted after 30 s. |
| `RenewUpload`, `AcknowledgeFile`, `ReportCopies` | They name the generation. A report only changes counts. |
| `PinFiles` | It can give a hash reference to a later upload of the content, which then outlives its names. It deletes nothing. |
| `RecoverVolume` | It names generations, and records only those that are still unknown. |
| `FinishRecovery` | It names the rollback. |
| `IgnoreExpiredPeers` | It applies to the peers that are expired then, as the running command asked. |
| `BeginExport`, `ReleaseExport` | An abandoned export and its barrier time out. A second release is refused, and `backup` fixes the views again. |
| `ReadExport` | It skips a chunk, which [`backup` detects](backup-needs-every-leader.md). |
| `ImportHistory` | It duplicates observations. Only the lab calls it, and only a cluster without files accepts it. |

Request keys also need catalog version 3. Before it, an upload that is deleted between its commit and the repetition is stored again, as in the earlier releases.
