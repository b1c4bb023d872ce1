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
