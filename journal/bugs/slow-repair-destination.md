# A repair to a slow downlink kept its file at one copy

**Found by** a model developer, in simulation, beside the [same fault of owed copies](slow-delivery-blocks-repair.md).

**Symptom.** A file had one copy for as long as its transfer to a slow peer took, beside idle peers.

**Cause.** A volume has one repair at a time, and the leader cannot tell a slow destination from a slow source.

**Fix.** The gateway can. If another peer could take the files, the leader sets `abandons_slow_destination`. After 30 s the gateway ends a request that has moved under 2 Mbit/s and has waited for its source
for at most a quarter of the time. It reports the destination as full, so the leader keeps what was copied, frees the other slots and chooses another peer. It stops setting the field after
three such failures of the volume, so a repair ends even if every peer is slow.

**Failed attempt.** With one abandonment per volume, one of six files still had one copy after 210 s on real processes. By the code, a volume that waits for its turn can choose the same peer again.

Summing the destination's jobs since their own starts let an older one hide a slow peer, as a model tester showed. Only the bytes of the 30 s count (`TestOlderJobDoesNotHideSlowDestination`).

**Option that lost.** A second repair beside each that lasts a minute. The source is usually the limit, and sharing it would double the time for which the file has one copy.

**Tests.** `TestRepairToSlowDownlinkDoesNotBlockAnother`, `TestRepairEndsIfEveryDestinationIsSlow`, `TestOnlySlowDestinationIsAbandoned`.

**Cost.** An abandoned repair discards 30 s and at most 7.5 MiB. The policy does not remember a slow peer, so each volume can try it. A slow destination [beside only slow ones](repair-abandons-usable-destination.md) is kept, and the fourth of a volume. So is one that gets batches of small files at over about 1 Mbit/s, because each ends within 30 s.
