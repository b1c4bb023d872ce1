# An empty log store is no evidence

## Problem

Two cold starts began a second history, so acknowledged files answered 404 until a peer halted the catalog. Both had expected-failure tests on real processes.

| Old coordinator disks | Running stores | Stopped stores |
| --- | --- | --- |
| Name a store that was later retired | That store, emptied | Its successors, which the disks do not know |
| Precede the first gateway | A new gateway's | Those of the real cluster |

Each has a harmless twin in which the running servers send the same messages: current disks whose store was wiped, and a new cluster whose coordinators restarted before the first gateway.
So no rule can start the twin and refuse the fault. The earlier rule started both.

## Options

| Option | Outcome |
| --- | --- |
| Count empty stores if all answer and one of them has a log | Rejected by argument. It needs no operator for one wiped store of two. But that log may be of a store that was down when it was retired, and so does not name its successors. |
| Wait for the peers' positions | Rejected by argument. The eight peers that have them can be offline, so a timeout would decide. |
| Let `init` wait for a gateway | Rejected by argument. It changes the documented order, and covers only the second case. |
| **Only logs count. An operator confirms the rest.** | Chosen. `log-stores refill --confirm-current` lasts for 5 s, and the command repeats it, so it cannot cover a later start. |

A log without stores has no read quorum, and the upgrade must not need an operator. So it starts by itself only where something else would show a later history:

- A shard takes its first stores after the root group has some. While the recovered root group has none, the shard has had none. To keep that window open, the root group waits for every shard's leader.
- The root group asks its registered gateways, whose directories show a later history. Without one, it waits.

## Cost

A fault within the model now needs one command: at least half of a group's stores are empty, and no quorum of voters keeps running until they are refilled.
So does a restart of all coordinators between `init` and the first gateway, or while the shards' first stores are being filled.
The checker runs that command only after it has wiped a gateway; any other such wait breaks its availability rule. Two seeds of 70 s with two gateways, 14 wipes of servers and 92,688 requests had no violation.

## What remains

| Case | Why no rule helps |
| --- | --- |
| The operator confirms old disks, or confirms as destroyed the stores that they name, while unknown successors are down | These are the twins above, and the confirmation is the only difference. Every store that is known or announced must still answer. |
| The retired stores return on disks from before their retirement, beside old coordinator disks | Every running server is then in a state that the cluster once had, and from which it had to start. |
| Disks from before the upgrade, while each gateway that they list is empty or has never run this release, and the later stores are down | An empty gateway looks like one of the first two releases, which stored no directory. |

All three need an operator's false statement, or faults among both kinds of disks. The peers halt them.

## Simulation

In one seed of eight, a replica now knows only the stores that it reaches or that its log names, and the operator confirms only current disks while faults are drawn. A new fault gives all voters
their disks of one earlier instant, and cuts off the current stores. Without it, the removal of the rule for empty stores survived nine CPU minutes of seeds. With it, seed 133 forks, and seed 61 without the rule for logs without stores.

Seed 1,017,883 forked for another reason, and the simulation was wrong. A store lost an entry that it had acknowledged but that no replica had applied yet. The simulation counted the store as refilled,
and began a restore. A store's fault now lasts until it has the last entry of the disk that it lost. After that, 90,000 seeds had no violation, and all converged.

## A model's review

A model that wrote none of this tried to refute it.

| Claim | Verdict |
| --- | --- |
| Seed 1,017,883 is outside the fault model | It is. The only store returns from entry 130 to 129, and a restore then discards the voters, so both kinds of disks fail at once. The new bookkeeping changed no step count or fault count in 1,000 seeds. |
| The three remaining cases are inherent | Not refuted. In the third, a gateway with an empty disk could be told from one of an earlier release by its spool. That leaves the gateways that never ran this release, so the case would stay. |
| Old disks on all coordinators, a power cut that destroys two servers, and the faults of stores need no new command | Their tests on real processes pass without it. Only the last step of four tests has it, which wipes two stores beside old coordinator disks and is outside the model. |
| The checker and the simulation are as strict as before | No. The checker confirmed after any wipe, so a start that waited for one empty store of three would have passed. It now needs half of the gateways wiped. Seven seeds of eight always had the confirmation. They now have it after the faults only if a store was emptied or none exists. |

Further seeds found two losses within the model. Both trusted a configuration in an uncommitted tail, and the 90,000 earlier seeds had missed them.

**An uncommitted removal of a voter.** In seed 300,700, a leader proposed to remove the other of two voters, and was cut off. The other committed entries under the membership before that, and the only store was then destroyed.
The former leader cold-started alone, because its uncommitted tail named only itself, and replaced an applied entry. The stores normally reveal such entries, so the majority of the last membership had sufficed.
Without their read quorum, a cold start now also fences a majority of the membership before the last change of voters. Requiring that always was rejected: a removed voter that is gone would then block ordinary starts.

**Uncommitted first stores.** In seed 701,701, a leader filled three stores and logged them. A cold start discarded that entry, and the group chose another store. Later all voters returned to disks from that instant.
Two of the three stores were a read quorum for the discarded entry, and nothing had ever told them of the later history. An ordinary change names the old stores too, but the first stores and a forced change do not.
So until a new store has such an entry, the rules for the configuration before it apply as well. A crash in that interval can need the operator's confirmation again. The forced case follows by argument; no seed showed it.

Both ran in the simulation and in table tests (`TestUncommittedRemovalNeedsFormerMajorityOrStores`, `TestUncommittedStoresDoNotReplaceEarlierOnes`), not on real processes.
With both fixes, 13,000 further seeds had no violation. The two failures came from about 30,000 seeds, so a longer run may find more.

## A second `init`

`TestHistory/SecondBootstrapHalts` failed once on a saturated machine, and the product was wrong. A group that was seeded on empty disks ignored stores whose reports timed out, although they had announced a log of it.
It now waits for them, except after an accepted loss. The test refuses those calls, so it no longer depends on the load.
