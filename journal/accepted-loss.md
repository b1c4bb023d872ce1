# Restoring without a loss, and accepting one

## Problem

`restore` always lost the changes after its backup, and `recover` then tried to repeat the lost deletes from the peers' tombstones. Peers can forge
those, so deletes got MACs; an upload can follow an undone delete, so uploads got marks; marks could be lost too. The operator's side of that had about
1,950 lines, and each fix added state that the next restore also lost ([rollback](rollback.md), [its limits](bugs/rollback-limits.md)). With log stores,
the loss of the coordinators loses nothing, and the remaining case is rare enough for an operator to decide.

## Which history continues?

| Option | Outcome |
| --- | --- |
| The one that the operator names | Rejected. A script that passes its daily backup would discard a store's later log. |
| The latest last known time | Wrong. Servers that went back a week run for a moment before the peers halt them, so their time is the present. |
| The highest `(term, index)`, as in a cold start | Wrong for the same servers, which continue their shorter history in a higher term. |
| **The highest index among stores and replicas, and the change count against a backup** | Chosen. Stores have only committed entries, and backups have the count since catalog version 2. Histories of two epochs are not comparable, so the operator must choose if a server's is the later. |

A restore without a loss counts no empty store toward its read quorum, although a cold start may. Otherwise two replaced gateways and one lagging store at
another site would pass for a complete history.

The operator's process replays a store's log itself, in a temporary database. Every source then yields the chunks of a backup, and the coordinators
have one import path. Groups that still run are halted first, because they would acknowledge changes after their export.

Wrong guess: that a replica which reports itself as leader can be skipped. A surviving voter does so for a moment after the others are destroyed, so
`restore` skipped its group and then waited for ever (`TestRestoreIncludesSurvivingCoordinator`, real processes). It now asks for a confirmed leadership.

## The shard count

The earlier `restore` took any `--shards`, and four mechanisms limited the damage of a wrong one. A file's ID and its volume's ID each determine a shard, so
a sample of the peers' packs reveals the count, for data of every release. A count that the leader stores with its position on the peers would be authentic,
but no earlier release wrote one.

## Copies that cannot be recorded where they are

Content can have a recorded generation and a forgotten one; a peer can list a file under another file's generation; an earlier restore can have left files in
wrong shards.

| Option | Outcome |
| --- | --- |
| Keep the generation with more copies | The earlier design. Two lying holders then remove the offline holders' copies. |
| Keep the recorded one, and only report the other | A file that was deleted and uploaded again in the lost time stays unreadable, although its holders are online. |
| Repair from the unrecorded copy | Not built. The leader's transfers assume one volume, and it covers only the first case. |
| **Upload the content from the copy** | Chosen. One call of about 70 lines covers all three cases, and the upload path already keeps the copy limit and proves three groups. Its commit fails if a delete by hash came first. |

A read names a volume and a file, but no generation. So within one volume the copy that is about to be removed would verify the recorded generation, and the
check excludes its peers. Three verified copies would still let two lying holders, alone online at the first run, replace six honest copies by one. So an
adopted generation must also have as many copies as are removed, or `floor`. Requiring that of every generation failed in repeated runs: holders with
tombstones refuse the recorded generation, so it still had three copies after a minute.

`recover` makes two passes. With one, two peers that list a file in a false volume could be adopted first, and make the honest copies the duplicates.

One lying peer could still destroy a file. It listed its own file under the generation of another whose holders were offline, and that was adopted. After a
client deleted it, the leader removed the dead generation from the returning holders by their own file IDs: 0 of 5 copies remained, on real processes. An
adopted generation now keeps its manifest entry, and the leader compares the file IDs before a removal or a drop.

## Coordinators that the command cannot reach

The command first halted only the coordinators that answered. On real processes, paused ones resumed after the root group's history was read, acknowledged a revocation, and
made the repeated command refuse. It now also fences every store that answers, as a restore does, and surveys again. A plain ballot would not do, because the former voters would
cold-start above it. So the fence reserves the stores for a name that no voter has. Former coordinators can still work with a write quorum of stores that the command did not reach either.

## Deletes in the lost time

They are undone, but usually the copies are gone. The records then have no hash by which to delete them, as with the parts of every multipart upload
that was completed in that time, and `fsck` would exit with 9 for ever. `--forget-lost` makes such a generation unknown rather than dead. No copy is
removed, so a wrong decision costs only another run.

## Replay of earlier commands

Stored replicas can have unapplied commands of catalog versions 1 to 3. Their unit tests described a mechanism that no longer runs. Instead, the previous
release's `Apply` was instrumented while its catalog and leader tests ran, and 10,993 commands in 425 sequences were recorded with a digest of each resulting state.
The replay takes 0.3 s. It reaches every frozen function, but only 17% of the statements of `mergeDuplicate`, which only tests of real processes had covered.

## Measurements

One run of real processes on 4 cores of a busy machine, over loopback: 3 coordinators, 3 gateways, 12 peers, 4 shards, and 30,000 named files of 2 kB in eight copies.
`restore` took 2.5 s, `restore --accept-loss` from the stores 5.7 s, and `recover` of all files into an empty catalog 4.7 s. Larger catalogs were not restored from stores.
