# The last good bytes of a file were removed

**Found by** three model testers, with disk faults and signals on real processes.

**Symptoms.**

- A copy that its peer had marked as damaged, after one bad chunk or one passing read error, was dropped without any read of another copy:
  by the leader itself, by `peer leave`, and by a lowered quota.
- A drop that had missed a suspended peer was carried out on its return, when it had the only copy, even after `leave --cancel`.
- Empty slots on full holders made a returning copy an excess, so a copy was evicted below the limit.

**Cause.** Each path had its own check, made once, at the decision, and from the catalog's record. The record has a copy that the peer found
damaged as `Missing`, like one that never existed. A committed order was then repeated for ever without a check.

**Fix.** `guardRemoval` (`internal/shardleader/lastcopy.go`) runs before every order that can remove live bytes, each time that it is sent, and
ignores the holder's record. A file passes if another holder's copy was verified in the last 30 s, or if the holder says that it has no bytes of it.

| Path that removes bytes | Order | Guard |
| --- | --- | --- |
| Drop of an empty holder (`dropOneEmptyHolder`) | `DropVolume` | `beginDrop` before the commit, and `finishDrop` before each order |
| Release, for `peer leave` or a quota (`planDrop`) | `DropVolume` | The same. The decision, `floor` copies in three groups, permits one order; a repeated one is revoked and decided again. |
| A drop that is repeated by cleanup, a trim or an upload, or was committed by an earlier release | `DropVolume` | `finishDrop` is the only sender. |
| Eviction for an excess, an upload, a distrusted peer, an unused slot, or a staged file that is back at `floor` | `Remove` with `surplus` | `removeEvictedCopies` is the only sender. |
| Removal of dead generations (`removeFiles`, `removeDeadCopies`) | `Remove` | Not needed: a client deleted them, or they were never acknowledged. |
| Fence of a transfer (`fenceTransfer`) | `DiscardStaged` | Not needed: staged data is no copy, and its source remains. |
| Rewrite of a damaged copy | `Append` | Not needed: the peer replaces the bytes only once the whole verified file is synced. |

When the guard refuses a drop, the peer first raises its placement number, so that it refuses a delayed order, and `CHANGE_REVOKE_DROP` makes its
copies count again. An eviction has no such fence, so it stays final: the bytes stay on the peer, reads find them, and they are the source of a
reconstruction, after which the order passes. The same happens to a drop below catalog version 3.

A drop's `expected_absent` now has every live file that was not verified elsewhere, so the peer repeats the check atomically. An inventory records
the copies that a peer found damaged in `Corrupt`, so that releases and evictions plan with them. Empty slots are freed while their holder is online
(`full-destinations.md`).

The first version of the fix passed every script, and still lost the file when the suspended peer was resumed instead of restarted: the order was
waiting in its socket buffer. An order now carries a token that the peer issued just before the guard's last check, and the peer refuses one that is over 20 s old.

A second tester found that `peer leave` stalled after an interrupted verification: the evidence for one half of a volume expired while the guard read the other, and the limit on
repeated reads then applied. A read that completes the evidence now renews all of it, and the limit applies only after two failed orders (`TestReleaseEndsAfterInterruptedVerification`).

The same tester showed that a read-back passed on packs that had just been deleted, because the peers read from open handles. Each read-back for a removal now ends with
one proof, for which the peer checks the pack's file (`TestReadBackFromDeletedPacksPermitsNoRemoval`).

**Rejected.** A read-back for every slot, without asking the holder: a wiped disk would cost its whole size in uplink, and a file that is lost
everywhere would keep all its holders from leaving.

**Still possible.** The empty slot of a holder that departed before it could be fenced counts toward the limit, because a write may have reached it.
A peer of an earlier release checks no token (`late-order-at-earlier-release.md`), and neither can one whose clock stood still while it was suspended.

**Tests.** `lastcopy_test.go`, mostly also with peers of release 1 and at catalog version 2, and `TestRemovalOrderWithExpiredTokenIsRefused`.

**Cost.** One small call before each order, and three more if it has no fresh verification. A repeated order reads a remaining copy again, limited to 64 KiB/s for each volume of a
holder that keeps failing. A peer of release 1 cannot list damaged copies, so its drop reads the volume back even after a wipe. An excess lasts
while its evicted copies are the only reachable ones.

**Open.** The proof that ends a read-back also fails on a pack that can be read but not synced. Nothing records that, so the copy still counts, and a leave that depends on it makes
no new copy (`TestLeavePassesOverHolderThatFailsItsProof`, an expected failure; found by a model tester). The proof stays, because without it a last copy was removed.
