# A file whose delete was lost stayed at one copy

**Found by** a model tester, in the shard leader's simulation. It then showed on real processes with six peers.

**Symptom.** One holder had missed a delete, which an accepted loss then undid. Every other peer refused the file's repair, so it stayed at one copy until someone uploaded it again.

**Cause.** A tombstone refuses its generation for good. Only a client's upload could [replace the generation](refused-generation.md), and only if it found no three churn groups.

**Fix.** `recover` lists the volumes in which the tombstones could leave fewer than `floor` online peers. For each such recorded file it has the leader begin a replacement, and a gateway upload the content from a remaining copy.
The old generation ends only at the acknowledgement, and only one from before the loss can be replaced. So a forged tombstone costs one upload, and removes nothing.

**Rejected, by argument.** An order that lifts a tombstone needs a new kind of record in the packs, which released peers lack. If it were delayed past a second delete, it would also lift that one.
A leader could start the upload by itself, but after a loss it also learns of forgotten files only from `recover`.

**Tests.** `TestRecoverRestoresCopiesOnOnlyPeersThatHaveTombstones` in `internal/e2e/recovery` fails without the fix. The simulation's `TestRepairRestoresCopiesOnOnlyPeersThatHaveTombstones` runs no `recover`, and stays an expected failure.
`TestFileThatAllOtherPeersRefuseGetsReplacement` covers the leader's part in that simulation, with an abandoned replacement.

**Cost.** In a cluster with fewer than `floor` online peers beyond a volume's holders, each `recover` lists that volume. Larger clusters list none.

**What remains.** The file keeps its few copies until `recover` runs, and while more than `spare` of its holders are offline. The rule counts peers, not churn groups or free space.
