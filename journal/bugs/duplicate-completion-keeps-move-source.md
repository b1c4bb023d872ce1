# A duplicate multipart completion made a move keep its source

**Found by** a model tester, as a non-linearizable history in a random run.

**Symptom.** A further attempt of a successful CompleteMultipartUpload arrived during a move of its object. The move answered 200 and kept its source, which nobody had
written: 45 of 100 moves, and 0 of 100 with the fix. No data was lost.

**Cause.** `RepeatCompletion` renewed the object's reference under a request key that differed from the completion's, so the shard applied it as a new write. A move deletes only the reference that it copied.

**Fix.** The renewal uses the completion's request key, so the shard answers a duplicate from its record. If the file lacks the name's reference, as it can after a restore, the renewal
keeps its own key and [commits](success-without-reference.md).

A completion with another idempotency key or none is a new request. So is each confirmation with `X-Holdfast-Name` that has no key, as the Go client sends it. Both still keep the source of a concurrent move.

**Tests.** `TestMoveKeepsSourceOnlyAfterNewWrite` in `internal/e2e/namechanges` fails without the fix. `TestDuplicateCompletionReplacesMissingReference` and
`TestS3DuplicateCompletionReplacesLostCopies` check that a duplicate still gives the guarantees of an upload.

**Cost.** A repeated completion makes one more call to its file's shard.
