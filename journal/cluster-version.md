# The upgrade to catalog version 4

## Problem

The code for rolling upgrades, about 100 checks of versions, was deleted with the reconciliation of rollbacks. That is correct only if no earlier server takes part, and nothing enforced it:

- An earlier shard replica applies `RaiseCatalogVersion` 4 without an error, and would then diverge.
- An earlier gateway deletes names without retaining them, and an earlier `recover` merges generations.
- A catalog from before the upgrade has no log store, so nothing shows that its disks are current. At b2fc85d, two known issues lost files after a return to such disks.
- A group applied entries without stores until its first was filled, so it could acknowledge changes that only the coordinators had.

## Options

Only the last column's choices were built; the others were rejected by reasoning.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How to recognize an earlier program | A field in each request, which every handler must check. Another ALPN name, which fails without a cause and also stops the relay to peers. | A version in the server's certificate, checked for each connection in both directions |
| When the version rises | After the last gateway. A new gateway serves nothing until then, so the capacity for reads would fall to zero. | After the last coordinator. Old gateways are then like gateways that are cut off, which deletes already await. |
| How to read a running b2fc85d gateway's positions | Only from its file after its restart, which is the rejected order again | From the requests that the coordinators refuse. It repeats them ten times a second. |
| A later history at a gateway | Wait. `restore --accept-loss` refuses a cluster whose groups all have leaders. | Halt, before any store or peer has the old disks' history, so that the current disks can still be started |
| The time before the first store | A flag for upgraded groups | One rule, also after `init` and an accepted loss: a shard serves nothing, and the root registers no gateway |
| Downgrade of a coordinator | The root's format version, which rises too late: a replica has a ballot before that | The replica's format version rises with its first ballot |
| Downgrade of a gateway | No earlier release checks a version in that directory | A directory in the spool that each fails to clean up. The error has its name. |

## Measurements

Real processes of each release on loopback: 3 coordinators, 3 gateways, 16 peers, 4 shards and a few hundred files, on four cores of a machine with a load average of about 170.
A pause is the longest time in which no gateway answered a request with success. No large catalog was upgraded.

| From | Uploads, s | Reads by hash, s |
| --- | --- | --- |
| b2fc85d | 3.5, 3.6, 8.3, 9.9 | 1.2 to 1.5 |
| ba8cc53 | 2.2, 4.1 | 1.1, 1.4 |
| e21b538 | 4.1, 9.6 | 1.6, 1.8 |
| Each, with the gateways first by mistake | 2.7 to 6.8 | 2.8 to 6.8 |
| b2fc85d and e21b538, after the next change | 5.4, 6.9 | 0.4, 0.5 |

A coordinator without a quorum first refused every request as "not the leader", so that old coordinators could go on serving. Old gateways then retried each lookup until its timeout.
Refusing only lookups with a final error sends them to the peers at once. The pauses of 8 to 10 s were not diagnosed; a new leader waits up to 6 s for the peers' positions.

## Wrong guesses

- Uploads failed for the whole time in which an old gateway ran, and the client seemed to stay with that gateway. It did rotate. `settings trial on` had no effect on connected peers,
  whose computer ID is fixed at their `Hello`. A change of that setting now reconnects them.
- Asking every known store was thought to protect a disk from before the first stores. With those stores down, a gateway without a log let it start. Its later directory now halts the root group.

## Positions on peers

The positions that b2fc85d stored on peers were not read at first, so old disks of both coordinators and gateways went unnoticed at the upgrade, although that release would have detected them.
The raise now records the shard's last position, and a later one on a peer halts the group (`TestPeersHaltUpgradeOfOldDisksThatNoGatewayReveals`, on stored disks of that release).

## What no program of this release can prevent

| Case | Argument | Expected-failure test |
| --- | --- | --- |
| Old coordinator disks at the upgrade, and no gateway or peer has a later position, as in the first two releases | A lost overwrite with known content, rename or revocation leaves no trace outside those disks, so the whole cluster is in a state that it once had. A lost upload leaves copies. But a peer can keep a deleted file and list it under any generation, so halting for them would let one volunteer stop the catalog. | `TestUpgradeNoticesOldDisksWithoutPositions` |
| A gateway of an earlier release starts on a directory from before the upgrade | It and a holder that missed the delete exchange the same messages as before the upgrade, and neither need run this release. An upgraded peer cannot refuse it either: one that missed the delete has also missed the upgrade, and must serve earlier gateways until then. | `TestOldReleaseGatewayOnEarlierDiskServesNoDeletedFile`, in `make check-upgrade` |

A model that wrote none of this tried to refute both, and failed. For the first, it considered halting once peers of three churn groups list a generation above the catalog's counter. That finds only lost uploads,
and lets one volunteer with three peers stop an upgrade. For the second, any check would have to be in a program that is already released.
