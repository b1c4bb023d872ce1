# Where the manual promised less than the requirements

A model listed the cases in which the manual of `ba8cc53` promised less than the project's requirements, or contradicted itself. Another model compared each with the manual and
the code after the fixes. It read them, and ran no test. *Decided* means that two promises conflict, and one was chosen. *Consistent* means that the requirement does not cover the case.

## Weaker promises

| Case | Outcome |
| --- | --- |
| A peer's false confirmation counted as a copy. | [Fixed](bugs/false-confirmation.md) |
| Players' ranges were shortened. | [Fixed](bugs/shortened-range-truncates.md): only for clients that ask for the rest |
| After a rollback, newer files got 503 until `recover`. | [Fixed](bugs/forgotten-copy-unreadable.md) |
| A large response can be aborted. | [Fixed](bugs/aborted-response.md) for a deleted cache; a known issue for a damaged one |
| A gateway that starts alone serves nothing. | [Fixed](bugs/gateway-restart-without-servers.md) if it has its disk and most of its peers, and a known issue with fewer. With an empty disk it cannot tell a valid credential from a revoked one, so 503 is the only answer that is never wrong. |
| Churn groups rest on declarations. | [Fixed](bugs/one-computer-three-groups.md) for one computer and invitation, and a known issue for several invitations. No fix exists for false declarations of separate computers: until an outage corrects them, they send what true ones send. |
| An acknowledged file answers 404 after a rollback. | [Fixed](bugs/absent-after-recover.md), apart from two known issues. That [includes](bugs/last-copy-on-expired-peer.md) a file on one or two expired peers. |
| `recover` deletes on two peers' tombstones. | [Fixed](bugs/recover-deletes-acknowledged-file.md) for honest peers, and [in part](bugs/forged-tombstones.md) for two that lie. The rest is a known issue. |
| Reads by name need a majority of the coordinators. | Decided: without one, reads by hash continue. A planned restart with one down is [fixed](bugs/restart-with-one-coordinator-down.md), and a crash is a known issue. |
| Readable files are refused in an overload. | Decided: a 503 is the explicit error, but only while the resource that it names is saturated. |
| A file that lost a churn group is not repaired at `floor`. | Decided: the rule against needless copies applies. |
| A return at the copy limit evicts a copy, even below `floor`. | Decided: the limit comes first, and another copy is [verified](bugs/last-bytes-removed.md). |
| A returning copy keeps a file over the limit. | Decided: readability comes first. The eviction also needs a leader and a gateway. |
| An upload can end with more than `target` copies. | Decided: they are within the limit, and each write began below `floor`. |
| Earlier releases keep their faults during an upgrade. | Decided: the changelog gives the order, and what holds meanwhile. |
| A rollback reverts names, or loses them. So does `--trust-disk` on an old disk. A lost cluster key loses everything. | [No fix exists](bugs/rollback-limits.md). The README has the first as a known issue, and the key as a limit. |
| Forgotten copies are outside the limit until `recover`, and can be repaired needlessly. | [No fix exists](bugs/rollback-limits.md) for offline peers. |
| An upload can be saved without its acknowledgement. | No fix exists: any answer can be lost after the commit. |
| A copy or rename checks no churn groups. | Consistent: it stores no content. Its file was acknowledged before, and a check could only refuse a rename while holders are away. |
| A range is verified by its chunks' tags, and the Go client checks no hash of it. | Decided: the tags' key derives from the content's hash, and peers do not have it. Hashing the file would fetch all of it for each range. |
| Parts of a multipart upload are deleted after seven idle days. | Consistent: they are no file until the upload is completed, which then fails with `NoSuchUpload`. |
| `revoke peer --confirm` makes files unreadable, and `settings raise` changes the spare margin. | Decided: a revoked peer is no longer a holder, and the margin is fixed between two commands. Both need an operator's explicit choice. |
| Copies are made at `floor` for a repeated upload, a leaving holder, an owed initial copy or a distrusted peer. | Decided: readability comes first. All stay within the limit, and keep three usable copies in three groups. |
| Without uptime history, placement is nearly random. | No fix exists: there is nothing to forecast from. |

## Contradictions

| The pages disagreed on | They now say |
| --- | --- |
| Whether an overload excuses a failed read | It does while a resource is saturated. The checker's load must saturate none. |
| Whether reads need the coordinators | Only those by name do. |
| 404 after a rollback | It is wrong. The checker's faults leave a witness, and the case without one is a known issue. |
| Truncated bodies | They are violations. One cause is a known issue. |
| When a file is over the copy limit | Until a returning holder is reconciled, while its copy is the only reachable one, and from a rollback until `recover` |
| When a copy is evicted | When the slots exceed the limit, or at the limit to replace a useless copy or to give an upload three groups |
| Copies of a file at `floor` | After the initial ones, only for a repeated upload or a release |
| Whether a delete is final | A rollback undoes it until `recover` finds enough tombstones. |
| Whether a file ends with its last name | Unless it was uploaded by hash or precedes a rollback. A retention postpones it. |
| What a peer learns | The file ID and the exact size |
| Whether reads use the root group | They use a cached directory, which is confirmed once after each start. |
| Unknown parameters | They are errors, except `v` and tracking parameters in reads. |
| Which ranges are shortened | Open ones of known players, and Chromium's closed ones |
| Whether `get` needs `--overwrite` | Only into a directory |
| What the control channel changes | Six settings, and leaving |
| The peer's files | The three lists agree. |
| The stable peers' share of bytes | 15% is the target, 14.6% steers placement, 16% bounds one test, and first uploads reach 17%. |
| Slow downloads | They continue down to 70 kbit/s. |
