# A gateway that restarted alone on an old disk served a deleted file

**Found by** the model that let [peers confirm a gateway's disk](gateway-restart-without-servers.md), as a limit of that fix.

**How it showed.** Three of seven peers were offline during a delete, one of them a holder. Later only those ran, and the gateway started from a disk that preceded the delete. It served the file, where earlier releases answer 503.
With `--public-read`, every release served it, whichever peers ran.

**Cause.** Any three peers confirmed a disk, or after 30 s any one, however many others might have the tombstone. Anonymous reads did not consult the peers' records.

**Fix.** While its directory is confirmed, a gateway notes on its disk which peers are online. After a restart, more than half of those must show their records, [without having restarted](gateway-restart-without-servers.md). A start without a confirmation keeps the list, so a second start gains nothing.
Once a record shows a tombstone that the disk lacks, every read without the catalog gets 503, until the shard's leader or another gateway has supplied the tombstones.

**Rejected.** A write quorum that intersects every such majority: deletes and revocations would wait whenever half of the volunteers' computers are off.

**Tests.** `TestPeersThatMissedDeleteDoNotConfirmOldDisk` and `TestOldDiskWithoutTombstoneEndsPublicReads` in `internal/e2e/revocations`.

**Cost.** If half of a gateway's peers go offline while it restarts, and no other server runs, its reads with a credential get 503 although a holder is connected (`TestRestartedGatewayServesFileWithMostPeersOffline`).
It cannot tell that case from the one above. `last-seen.json` has a new field, which earlier releases ignore.

**What remains.** The file is still served if no peer that connects has the tombstone, although they are most of the list and kept running (`TestDeleteThatEveryReachablePeerMissed`). A tombstone reaches 16 online peers within a second, and the others when they connect.
Nothing that runs then differs from a power loss before the delete, after which the read is promised. Anonymous reads wait for no confirmation, as documented, so they stop only once a peer with the tombstone has connected.
