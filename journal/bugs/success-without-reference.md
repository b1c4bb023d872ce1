# A put to a dangling name succeeded without a reference

**Found by** two model testers, of access control and of timers.

**Symptom.** After a restore, a name's reference can be on no file. `holdfast put` reported such an object as unchanged, or an append-only upload of it got
200. The file was then deleted within seconds, with another name, or by the sweep.

**Cause.** Several paths took an existing name with equal content for success, and committed nothing.

**Fix.** Every path that reports a name's content as stored ends in `names.Store.writeObject`, which commits a new reference to the file and then to the name.
An equal object keeps its description.

| Path | Before |
| --- | --- |
| Put, attach, part, completion, copy, move, change of metadata | Committed a reference |
| Put or copy of equal content with `overwrite=false` | Committed a reference |
| Append-only put of an equal object | Released its reference |
| Confirmation with `X-Holdfast-Name`, which `put` uses for an unchanged file | Checked only the copies |
| Repeated completion with enough copies | Checked only the copies |
| Copy or move onto itself in the HTTP API | Checked nothing |

A further attempt of a request that has succeeded commits nothing, because the first did. `Client.MoveObject` also reports success if the source is gone and the
destination has the content; it then relies on the attempt that moved it.

The first version also renewed the reference in `put --dry-run`, so a concurrent `mv` took its sources for rewritten and kept them. A model tester found that.
A dry run now confirms only the hash (`TestDryRunKeepsReferenceOfStoredFile`). The dry runs of earlier commands cannot be told from real ones, and still renew.

**Rejected.** Adding the name's old reference again needs one command less, but races with its release, and does not fence a late delete.

**Test.** `TestEverySuccessCommitsTheReferenceOfItsName` in `internal/e2e/namechanges`.

**Cost.** An unchanged file of `put` now costs the catalog as much as a copy, and drops the name from the gateways' caches.
