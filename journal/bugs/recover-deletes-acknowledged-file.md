# `recover` destroyed files that were acknowledged after a rollback

**Found by** a model tester of the operator's tools, with real processes.

**Symptom.** A file was deleted, and a restore or old disks undid that. A client then stored it again, and got success. `recover` removed every
copy and exited with 0. That took a `put` that only confirmed the copies, an `mv`, an upload before the rollback's detection, or a second restore.
Without `recover`, the gateway's tombstone still hid the file whenever the coordinators were down.

**Cause.** The acknowledgement reused the generation that the peers' tombstones name. Its only trace was a flag in the catalog, which only
an upload set, only after the detection, and which the next restore lost.

**Fix.** An acknowledgement of an earlier term's generation has a number: the term's generation base, which grows in every history. A delete passes
that number to the holders with its order. `recover` obeys tombstones only if their [MAC](forged-tombstones.md) shows that the delete followed the latest number known, and
otherwise keeps the file and lists it under `kept_files`.

| Path that reports a write as stored | Command that numbers it |
| --- | --- |
| Upload of new or known content, by hash or name; `put --resend`; a part | `CommitUpload`, in `addReference` |
| Copy, move, change of metadata, copied part | `AddReference`, in `addReference` |
| Confirmation, which is what `put` sends for an unchanged file | `AcknowledgeFile`, at the end of `Gateway.Confirm` |
| Multipart completion, and its repetition | One of the three above |
| A merge of duplicates by `recover`, which stands for both uploads | `RecoverVolume` |

The leader also stores the number on the volume's online holders: in the background, or after a known rollback before it answers and on four other peers too. A wrapper around
its Raft group does that, so no request can omit it. Such a *mark* is the tombstone of a reserved file ID, so released peers store it unchanged.

The first version still lost the file in two cases of a second rollback: `recover` ran while every marked peer was offline, or the second backup was from after
the delete. So the leader reads a peer's marks before it orders the removal of a generation from before a rollback, or drops its holder. An acknowledgement after the delete makes the generation
unknown again, and `recover` records it. Deletes that follow the rollback carry the current number, which no mark outdates.

A second model tester found that a copied name kept a file of which no copy existed, under a generation that its holders refuse, so that it could not be uploaded again.
Deleting such a record once every recorded holder lacks the file was tried and undone: a third tester lost every copy that way, on holders that a second restore had forgotten, and got 404
while the holders' drives were away (`TestTombstonesKeepNamedFileThatNoRecordedHolderHas`). An upload now [replaces that generation](refused-generation.md).

| Rejected | Reason |
| --- | --- |
| A new generation for each such acknowledgement | A confirmation or a move would have to rewrite every copy, and offline holders would lose theirs. |
| Never delete while a copy exists | Every delete that one holder missed would be undone for good. |
| A number in the pack's copy record | Volunteers upgrade late. |
| Leave the generation unknown, and remove only the listed copies | Each holder that missed a delete would be served from until another `recover`. |

**Tests.** `TestTombstonesDoNotDeleteFileAcknowledgedAfterRollback` and its neighbours in `internal/catalog`;
`TestRecoverKeepsFileAcknowledgedAfterRestore` and its neighbours in `internal/e2e/recovery`. `TestRecoverDeletesFileWhoseDeleteFollowedItsAcknowledgement`
shows that deletes still apply, and `TestRestoreOfDeleteKeepsLaterAcknowledgement` and `reopen_test.go` the reopening.

**Costs.** The first confirmation of a file in each later term is a Raft command, and that or its first copy or move is a sync on each online holder. After a rollback, each acknowledgement of an older file waits for
a sync on three peers, for at most 2 s, and leaves 64 bytes on each marked peer.
One peer that forges a mark can keep a file whose delete the rollback undid; `recover` lists it.

A mark was at first sent once, and without a requirement. [A later fix](copies-without-marks.md) changed that, and the costs above.
