# One protocol for removing content

**State: specified and model-checked, not implemented.** This entry is the specification and the plan.

## Problem

Which names refer to a file is stored twice: in the name shards' indexes (`A`, `F`), and as references in the file's shard (`r`). Gateways keep the two in step, along separate paths for deletes, overwrites, moves, sweeps, deletes by hash and takedowns.
A review of 506 bugs put 42 into this class, 33 of them after the fourth release. Seven further open issues were these paths meeting an accepted loss, and [the simulation](name-simulation.md#new-finds) added more. Patching has not converged.

| Option | Verdict |
| --- | --- |
| Transactions across shards | They add commits, and intents that reads must resolve. A loss of some shards still breaks their atomicity. |
| A consistent cut of all shards at a loss | One shard's old backup would cost all others their acknowledged names. |
| One Raft group for all names | Moves and quotas would be atomic, and the writes would fit. But 200 million names would have one leader for reads, and a serial restore. |
| A file for each upload | It ends addressing by hash, and the copy limit for each content. |
| Tokens, and a removal that first commits a state in which the file gets no token | The first design. It is safe, but a purge would take four commits in sequence (name, start, fence, decision) where it takes two today. |
| **Tokens, and a decision that checks the last token** | Chosen. The state before the decision is not needed: a token that was issued meanwhile voids the decision. A purge keeps its two commits, and no writer waits for a collection. |

## Specification

A *record* is an object, a retained version or a part. A *token* is a 64-bit number: the epoch in its high 20 bits, and a counter of the file's shard below. That counter never decreases within an epoch.

### Writes

1. **The name shards' indexes are the only truth.** A file's record has its state, whether it was stored by hash, its last token, and its *set*: the name shards to which it has issued tokens. Each record stores its token.
2. **Whatever creates or strengthens a dependence on a file needs a token:** an upload, a part, a copy, an attach, a move, an undelete, a removal that makes an earlier version current, and a new or longer lock. Deletes, purges, expiries and changes of tags need none.
3. **One commit in the file's shard issues a token,** and adds the name's shard to the set. For an upload that is its `CommitUpload`. An upload by hash takes a token too, and adds no shard.
4. **That commit is refused** while the file is being deleted by hash, or is blocked. The gateway waits or answers 503 for the first, and 451 for the second.
5. **A name shard refuses a token** up to its *fence*, which is one number for each file shard, and any token of an earlier epoch. The writer then asks for another, and uploads again if the file is gone.

### Removals

6. **A report** is a name shard's statement of the records that it has of a file, with its epoch and its fence. A shard raises its fence to the requested token, in a commit, before it reports no record or only versions. No other report needs a commit.
7. **A decision is one commit in the file's shard.** It counts only reports of the present epoch whose fence is at least the file's last token, and needs one from each shard of the set. Otherwise it changes nothing, and the leader may start again. A 409 needs only its one report.

| Removal | The reports show | Decision |
| --- | --- | --- |
| Collection | No record, and the file is not stored by hash | The file is deleted. |
| | Anything else | The shards that reported nothing leave the set. Nothing else takes a shard out of it. |
| Delete by hash | An object, a part or a locked version | 409, and nothing changes. |
| | Anything else | The file is *deleting*, and no longer stored by hash. It takes a token, which names this delete. |

8. **The file's leader finishes a deleting file,** and so does any later leader. No timeout ends that state. It has each shard of the set purge the file's versions up to the delete's token, in the delete's epoch, and then deletes the file by a command that names that token.
9. **Both decisions of a delete by hash are stored under its request's key,** and answer every other attempt. The success has the deleted generation, for the gateways' confirmations, and is kept for an hour after the finish.
10. **A takedown's first commit** blocks reads and tokens, and ends the upload by hash. It keeps the file, as an inherited takedown does today. Every shard records the takedown, and removes the content's unlocked records *while its own record blocks*.
    An ordinary collection then deletes the file, so the end of the last lock finishes the takedown. A lift needs every shard to have the takedown first, and answers once every shard has the lift. Joined parts are found as today.
11. **A lock that has ended stays ended.** Reports and purges compare it with a committed time that never decreases, because a clock that goes back would otherwise lock a version without a token.

### Who starts a collection

12. **A commit that ends a shard's last record of a file** raises the fence to that record's token, and returns the report. It also queues it (table `R`). If the file had no later token and no other shard, the collection is one more commit.
13. **A purge, or a delete without retention,** passes its reports to the file's leader, which asks the other shards at the last token if needed. It answers after the decision and the gateways' leases, or else says that the outcome is pending.
    Its stored result has the files' IDs, so that a repeated attempt collects them too.
14. **The name shard's leader drains its queue** in the same way, in batches. A refused write queues its own token, and is never fenced at a later one, which may be its client's retry.
15. **Each token queues its file** (table `V`). An hour later the file's leader collects it, which for a file with a name costs one batched read. A lost entry of either queue leaks space, which `fsck` finds, and cannot lose data.

### Accepted loss

16. **Every loss begins an epoch in all shards,** so `coordinator --trust-disk` must go first. The loss ends the state *deleting*, and suspends takedowns as today.
17. **From then on, the set of every file is all shards,** because a restored name may lack its file's record. A delete by hash of an absent file asks them too, and gets 409 or purges their versions.
18. **No collection deletes a file from before the loss,** unless a takedown that a client has requested since blocks it. Unknown hashes get 503 until `recover --finish`, and lost moves stay as they are.

### Migration

Catalog version 6 proves only that the coordinators are new, so each shard has its own *switch*. The shards may switch in any order and beside old gateways: that costs those gateways their writes, and never costs data.

19. **Before its switch,** a shard follows today's rules. It also issues tokens, each with a reference, and gives no reports. Its leader answers a new gateway's collection by removing the references. A delete by hash with versions gets 503 at a new gateway.
20. **After its switch,** a shard refuses writes without a token, and the old commands that add, remove or abort a file's references. It keeps refusing the operations that it has aborted. Shares keep their commands and their sweep.
21. **A file's set starts as the shards of its references,** which name them. It is computed at the file's next token or removal, and is all shards beyond 256 references. So the switch is one commit, whatever the shard's size, and no index is scanned.
    If any shard has ever had a loss, the switch says so to all, and rule 17 applies.
22. **The root's leader switches the shards** once every awaited gateway is new. A restore of an earlier release's backup switches them at once.

Quotas keep their behaviour. A collection that ends a share's record must release that share at once, also for a takedown, which today leaves it to the sweep.

## The exhaustive model

`go run ./tools/removal-model` takes about 6 minutes of CPU time and 1.6 GB. It has one file, two name shards with one record each, and up to two writers and two attempts of a removal. Every step can be delayed for ever, and a purge or a finish can be repeated at any later time.
Its first version had the first design, and 898,332 states, without parts, uploads by hash, former leaders, retries, losses or the migration.

| Configuration | Writers | States | Weakened rules |
| --- | --- | --- | --- |
| `removals` | Uploads, uploads by hash, copies, uncovered versions and locks | 104,799,151 | 14 |
| `takedowns` | Uploads, copies and locks, beside a takedown and its lift | 38,488,355 | 2 |
| `loss` | Uploads and copies, beside an accepted loss | 24,582,738 | 5 |
| `migration` | Uploads and copies of old and new gateways, beside the switches | 19,122,036 | 6 |

No state breaks an invariant, and each of the 27 weakened rules has a counterexample, which the tool prints if it is given that rule's name.

The first design only forbids some of these runs, so the result covers it too. These of its rules were insufficient as they were written:

| The first design said | Counterexample | Now |
| --- | --- | --- |
| A purge spares later tokens. | A takedown is lifted before a record is removed, as it must be beside a lock. A former leader's purge then removes that record, whose token is earlier. | Rule 10 |
| A token carries the epoch. | A report from before the loss decides a delete beside a restored object. A purge from before it removes a restored version. | Rules 7 and 8 |
| Each fence, report and purge names its removal. | The finish of one delete arrives during the next, and deletes the file beside its versions. | Rule 8 |
| The shards refuse the old commands, and the sets are then built from the indexes. | A shard reports nothing, and then accepts an old gateway's write. Or it has switched, and calls a named reference unnamed for an old sweep. Or it forgets an abort. | Rules 19 and 20 |
| A purge answers after its collection. | In the simulation, a repeated attempt does not know what to collect. | Rule 13 |
| Every removal after a loss asks all shards. | In the simulation, a delete of an absent file is no removal, and leaves restored names. | Rule 17 |

The model omits liveness, quotas, leases, joined parts, a takedown across a loss, and a loss during the migration. It takes a part for an object, and cannot show what one fence for many files costs.
That should be little: a write is refused only if a file with a later token, in the same two shards, is purged between its two commits. Count those refusals under restic, whose lock files live briefly.

**What stays open.** A gateway without a lease can [serve purged content](bugs/paused-gateway-served-purged-file.md) while the leader is slow. A second purge of a key with over 256 versions can find nothing, and a refused upload is readable until its collection.

## Before

Lines of `67e65ec4`, with comments and without tests or generated code:

| Code | Lines | Of which the protocol replaces, by estimate |
| --- | --- | --- |
| `gateway/names` | 6,714 | 830: `references.go`, `lostreferences.go`, most of `filedelete.go`, and parts of `sweep.go` and `write.go` |
| `gateway/delete.go` | 226 | 80 |
| The catalog's 23 files of names and takedowns, and `files.go` | 3,963 | 650, which must stay until the next release for logs and shards before their switch |
| The leader's 12 files of names, deletes and takedowns | 1,221 | 80 |
| The coordinator's `release.go`, `losttakedowns.go` and `trusteddisk.go`, and the operator's `names.go` and `absentnames.go` | 500 | 200 |
| Total | 12,624 | 1,840 |

`shardTransaction` had 247 methods, and `names.Store` 208.

`tools/measure-names.py --cases purges` removes 5,000 names, each with 16 KiB of its own. The same commit had 3 coordinators, 2 gateways, 16 shards and 12 peers on 2 cores, in three runs.
The machine's load average was 150 to 500, so measure both commits again side by side, and compare the CPU times first.

| Command | Names per second | Gateways' CPU time per name | Coordinators' |
| --- | --- | --- | --- |
| `rm --purge -r` | 248 to 267 | 1.77 to 1.86 ms | 3.25 to 3.35 ms |
| `rm -r`, without retention | 355 to 477 | 0.66 to 0.68 ms | 1.80 to 1.98 ms |

## Plan

The code that the protocol replaces now has its own files: `filereferences.go` and `namereferences.go` in the catalog, and `references.go` (adding) and `release.go` (removing) in `gateway/names`.
That move left the traces of 500 simulated runs identical. It split no type.

Three owners work in separate files. Steps with one number can run at the same time. Every step leaves main releasable, because nothing new runs before the switch of step 4.

| Step | State machine | Migration | Tests |
| --- | --- | --- | --- |
| 1 | All messages, in one commit: tokens in `FileRecord`, `ObjectRecord`, `ChangeName` and both results; the switch in `ShardMeta`; the commands and methods below. | Remove `--trust-disk` (rule 16), and the code for servers before the fifth release. | Give the simulation a switch, at the start or at a random step. Let a pending purge skip `checkLastNames`, and its retry not. |
| 2 | Rules 1 to 9 and 12 in the catalog: `tokens.go`, `reports.go` and `removal.go`, each with its own type over `transaction`. | Rules 19 to 21: `catalog/switch.go`, and the gates in the two files of references. | Add locks, holds and takedowns across a loss to the model. List which of the 29 test files that use references still have a subject. |
| 3 | The leader's `removal.go`: `ReportFiles`, `PurgeFileVersions`, `CollectFiles` and `DeleteByHash`, and the three loops of rules 8, 14 and 15. It calls other leaders through `connectShards`. | `fsck --names` and `recover` compare indexes with files and sets. Rules 17, 18 and 22. | One planted bug for each rule in `tools/removal-model/configurations.go`. |
| 4 | The gateway: tokens in `references.go`; `filedelete.go` becomes one call; rule 13 in `release.go`. Then enable the switch. | Upgrade a cluster of `67e65ec4` under load, with a kill at each step. Restore a backup of each release. | Clear `hasKnownIssues` in every scenario, and run 100,000 seeds. Turn the expected failures into tests. |
| 5 | Rules 10 and 11, and Object Lock. Delete the gateway's old paths. | Rewrite the catalog's README, the upgrade steps and the known issues. | Measure against the table above, and record the lines. |

The state machine's owner has the `.proto` files, `gateway/names`, `gateway/delete.go`, the leader, and the catalog's new files, `names.go`, `files.go` and `takedown.go`.
The migration's owner has the catalog's `*references.go`, `referencescan.go`, `filedelete.go`, `loss.go`, `version.go` and `frozen_*.go`, package `coordinator`, and `cli/operator`. The tests' owner has `internal/e2e` and `lab/check`.

Three places need care:

- A token's commit must return the generation and honour the source's check, as `AddReference` does. Otherwise a lost move is not undone, and a copy of a purged version succeeds once a refused upload has stored its file again.
- A replacement and `recover` move references between records of a file (`moveReferences`, `adopt.go`). They must move the last token and the set instead.
- `Holdfast-Replaces` for a delete by hash is derived from `reference_version`. The last token takes that role, so a collection that only shrinks the set must not change it.

The next release can delete the old apply rules, the tables `a` and `r`, and rule 21's reading, once a background pass has written every file's set.
