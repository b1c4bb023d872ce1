# Enforcing the copy limit

**Problem.** The limit is per file and counts every copy of its content: aborted uploads, deleted generations, transfers in
flight. It must hold across leader changes and retries, with 200 million files and no per-file work on a peer's departure.

## Options

1. **Per-file slot accounting** (the starting design). The first wave is narrow, and a failed upload retries on another
   volume. The file then has strays in one volume and holders in another, so repairing the second volume must consult the
   maximum stray count over its files, and the confirmation of a stray's removal must update another volume. Not built: two
   volumes' limits become coupled, and a narrow first wave sends five of eight copies over peers' uplinks, the scarce resource.
2. **Content never changes volume while a copy may exist** (built). The limit becomes one comparison per volume, checked by
   the state machine. A failed upload adds a holder to its volume. The gateway can write all eight copies from the body.

Costs of option 2, accepted:
- A holder added for one upload takes a slot of the whole volume. With eight holders chosen online, that needs six of them to
  fail during one upload. With `target` 3 it needs one.
- Content that is deleted and uploaded again goes back to its old volume until every counted holder has confirmed the removal.
  If that volume is at the limit with fewer than three groups online, the upload is refused.

## What a holder has

- A *watermark* (has everything up to n) cannot express one rotten file, or a late acknowledgement out of order.
- A *digest* per volume detects a difference but needs a listing to find it, and pending uploads make it differ all the time.
- *Sets of generations stored as runs* (built) are exact, and normally 0 to 3 bytes. The same set algebra serves completion,
  inventory, repair of only the files below floor, and removal orders.

The holder keeps four sets. `Owed` exists because completion and repair have different permissions: an initial copy may be
delivered at any time, but a copy lost to a wipe may be replaced only below floor. `Corrupt` exists because a lying peer's
inventory would otherwise restore the copy that just failed verification.

## Expiry

Committing each peer's expiry in every shard makes each return after 72 hours a reconciliation of all its volumes, although
nearly none of its slots were reused. Expiry is instead committed per holder, at the moment that its slot is needed. A
coordinator that was down may have missed a short visit of the peer, so it asks the gateways for the last sighting first.

These choices were made by reasoning, not by measurement.

## Wrong guess: a version check for every drop

A drop was first valid only for the version of the volume on which it was decided. The independent checker found a file with 8
copies against a limit of 5 for 21 s after expired holders returned: each delete in the volume rejected the drop, wasted the
verification, and doubled the retry delay. A holder with a pending removal was not even considered. Rejoining now takes each
step from the current volume, verifies once for all returning holders, and needs no version for an expired holder, on which no
upload can rely.

## Wrong guess: a holder is dropped whole

Repair copies only the files below floor, so a volume's files can have different holders. The checker found a returning holder
that one file needed for its third group. That kept all its other files at 6 copies against a limit of 5, for good. Copying the
needy file first would break the floor rule, and dropping another holder is not allowed. The holder now loses just the files that
are over the limit. Their tombstones are marked, so that `recover` does not take them for deletes.

## Two rejoining holders

The checker found a file with six copies at a limit of five. Its active holders spanned two groups, and two rejoining holders were both
kept although either gave it a third. An eviction now counts the other rejoining holders' groups. Relying only on lower placement numbers
would rule out mutual reliance without any argument about order, but fails when the needed holder has the higher number.

## Writes beside a rejoining holder

Slots bound only the holders that have one. The checker found an upload that wrote a sixth copy at a limit of five beside a rejoining
holder, and a simulation showed the same for repair. An oracle that counts disks at every write, with no exemption for rejoining holders,
then failed on 12 of 12 seeds of `TestRandomRejoinsCauseNoWriteOverLimit`. The older random test had exempted exactly these holders.

| Option | Result |
| --- | --- |
| Count the copies on record, in uploads only | Built first (`f05e3f8`). It missed repair, owed copies, releases, uncommitted writes, and a holder that departs again before it is reconciled. It also refused some repeated uploads for ever. |
| Count the copies on record, everywhere | Not built. Two requests, or two leaders, each see room for one copy and choose different holders. |
| Refuse every write while slots and rejoining copies exceed the limit | Not built. A file whose only copy is on the rejoining holder could not be repaired. |
| Reserve each file on each holder through Raft | Not built. It needs a fifth set per holder, an entry before each write, and a fence to release a reservation. |
| Count every earlier slot as a copy | Built. It is a function of the record, so all writers agree without state. 0 of 72 runs of that test fail. |

The cost of the chosen rule: a file may stay below the limit while an earlier slot that lacks it is offline. The slots already have that cost.
A write that was decided before the return can still arrive after it. That is the return's excess, and reconciliation removes it.

Rewriting a damaged copy obeys the rule too (`verify_only`). Otherwise a reader's report of the damage permits a repair onto an earlier slot while
the upload's rewrite is in flight. A rejoining holder confirms a repeated upload only with a copy that `listDroppable` would keep, so one
predicate decides both.

### Wrong guess: an eviction can be permanent

With the rule in place, 2 of the 12 seeds did not converge: a file stayed at two copies. An evicted copy's tombstone refused that generation for ever, so a
holder that later regained a slot could never take the file again. Recording evictions in the catalog would not cover a peer that is dropped and chosen again.
A surplus tombstone now names its placement, and readmission issues a new number. Tombstones without a placement keep their meaning.

### Review of the rule

A review ran more seeds, a wider random workload (deletes, uncommitted uploads, releases, refused orders and writes, restores; 300 seeds,
9 peers, limits of 3 to 5; not committed) and 28 mutations of the guards. 16 mutations failed no test at first. 3 still fail none, because
another check has the same effect.

| Finding | Outcome |
| --- | --- |
| An uncommitted write to a later slot from before the return is not on record, so an earlier slot got one copy too many (4 of 300 seeds). The argument by slot order holds only while the rejoining holders stay the same. | Fixed: a holder counts for every live file until it is inventoried. An offline one thus blocks a copy until it returns or expires. Inventories omit pending generations. |
| The policy saw only the least-replicated file. If no slot could take it, no other file of the volume was repaired. | Fixed: files with a destination come first. |
| The slot of an expired peer counted as a copy while the rejoining holder was offline. | Fixed: cleanup commits that expiry. |
| A repeated append did not raise a copy's placement, and a surplus tombstone raised a dropped pack's. | Fixed; the power-loss model found both. |
| A holder without a slot that returns and leaves between two observations stays expired, and repair exceeds the limit (3 of 200 seeds of `TestRandomFaultsKeepPromisesAndConverge`; 0 of 200 when every visit is observed). | Open. It needs a query of the gateways for each expired holder before a write. |
| Slot order ignores churn groups. If a file's third group is only in an unwritable slot, the file stays in two groups and its repeated upload is refused (48 of 3,000 files at the end of the wider workload). | Open. Repair never guaranteed three groups, but without a rejoining holder such an upload restores them. |

### Findings of the checker's rejoin sequences

| Finding | Fix | Rejected |
| --- | --- | --- |
| With two groups online, repair filled every slot from them. The third group's holder returned and could not be dropped: about 230 files a seed stayed at 5 copies of 4. | The last spare slot is reserved for an expired holder that adds a missing group, against writes and readmissions. | Dropping an active copy instead, which the design forbids. Reserving a slot for every expired copy, which would stop all repair in a cluster that has lost its third group for good. |
| A pending generation reached a peer that then expired and returned. A later upload resumed it and wrote a sixth copy of 5. | A return aborts the volume's pending generations. Dead ones are counted until their removal. | Counting them on the rejoining holder: retries renew a pending generation, so the refusal would never end. |
| An abandoned append arrived between an empty holder's inventory and its drop, which removed an intact, unrecorded copy (1 of 25 seeds). | The order lists the generations that must be absent. A refusal cancels the drop under a new placement number. | Waiting before the drop, because an append can be arbitrarily late. |
| A return cancelled a repair whose last batch was still written. Twenty files had 5 copies of 4, one unrecorded, until the next leader's inventory. | Each attempt to reconcile a kept holder inventories the holders that lack its files. | An inventory after each cancelled transfer, which would miss abandoned uploads and later writes. |

The first version of the reservation stopped repair for good: it counted the slots of expired peers, which `addHolder` did not free while one slot was unused.
In the wider random workload, 7 of 1,500 files with `spare` 1 still ended over the limit, and 148 of 1,500 with `spare` 0. A repeated upload was refused for
119 of 3,000, of which 113 were at or over the limit.

One reserved slot was too few when only one group stayed online: 365 files of one seed ended in groups A, A, A, B, C at a limit of 4. The reservation is now one slot
for each missing group, at most `spare`. That seed's `spare` is 1, so it keeps its excess. Reserving more would hold a file below `floor` for as long as
its other groups are away, which may be for ever.
With `spare` 1 and 2, the wider workload then left 3 of 3,000 files over the limit. One spanned two groups. The other two, from one seed with `spare` 2, spanned three.
A trace of 60 repetitions showed the cause: that seed restores the catalog and never runs `recover`, so a holder with unknown generations is not dropped, as designed.

### Reconciliation that never ended

One of 21 seeds at `cc79b39` left two files at 5 copies of 4, and refused two repeated uploads at 3 copies of 4. Three causes combined:

- The state machine allowed a drop only if every file of the volume was on another active holder, even a file that the dropped holder lacked. One file that
  only rejoining holders had thus blocked every drop in its volume. The check now covers the holder's own files.
- Rejoining holders that each added a group left the reserved slot to one another. A holder that adds a group now takes it.
- Each refused upload renewed the timeout that protects empty holders from a drop. A refused upload of known content no longer does.

## Slots of single files

This replaces slot order, reserved slots and the rule that only a rejoining holder loses copies.

**Problem.** The limit was computed in six functions, and each stronger check found another gap. With copies in only two churn groups, holders that expired
through several repairs and then returned left 21 copies at a limit of 12, for good, and a repeated upload was refused. Seeds 72 and 168 of the random
fault test wrote over the limit; it ran only eight seeds. Four peers that listed a deleted generation and failed its removal stopped a file's repair.

| Option | Result |
| --- | --- |
| Slots of volumes, with slot order and reserved slots | Removed (`547a239`). A rejoining holder had copies but no slot, so every writer needed a second count, and group spread could keep an excess for ever. |
| Always drop the returning copy | Not built. It discards the only copy of a third group even when two holders share a group. |
| Each file has `target + spare` slots. A write needs a free one. An existing copy takes one regardless, and an eviction of any reachable holder ends the excess. | Built, in `internal/catalog/slots.go`. |

The chosen option is close to "reserve each file on each holder", rejected above for its three costs. The fifth set, `Unreserved`, is empty for a holder of every file. The
intent and the staged holder were Raft entries already, and now carry the reservation. The surplus tombstone is the fence. In return, the state
machine alone decides whether a write is allowed, and the policy only chooses which slot goes.

Cost: the limit comes before the floor, so an eviction can leave fewer than `floor` reachable copies while departed holders fill the other slots.

### What the random fault simulation found

The old test asked the catalog which copies to exempt. The new oracle (`6152683`) uses only the mock disks and the clients' results, over `spare` 0 to 4, with
unobserved visits and lying peers. At first 35 of its 200 seeds failed. The fixes were not counted separately.

| Finding | Fix |
| --- | --- |
| The cleanup dropped an upload's new holders as empty. | It leaves a volume alone while an upload is getting slots (`21af1bc`). |
| An upload reserved slots that could not give it three groups, and a peer that departs keeps its slot. | None is reserved unless there are enough (`21af1bc`). |
| An eviction for an upload takes the holder's inventory first, so a false inventory blocked the upload. | A false claim no longer fails that step (`21af1bc`). |
| A file below `floor` and at the limit could not be repaired while a distrusted peer had a slot. | That slot is evicted (`a9031a8`). |
| A transfer wrote copies, and its confirmation was lost. | A failed transfer that moved bytes queues an inventory of its destination (`6ee1266`). |

The last fix is the inventory that was rejected above as incomplete. Abandoned uploads of known content now get one too.

## An empty slot after a deleted copy

Seeds 586 and 1494 of 2,000 refused an upload that the promises allowed. An offline holder still had a deleted generation when the content was uploaded again, so it got a
slot of the new one. It returned, removed the old copy, kept the empty slot, and left; the slot then blocked the upload. Freeing it at the removal would need a fence, because an
upload may write to any slot. The slot now starts as evicted, so the ordinary order fences and frees it.
