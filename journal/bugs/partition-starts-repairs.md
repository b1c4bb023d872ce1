# A partition between two sites started repairs

**Found by** a model tester, who confirmed an admitted limit on real processes.

**Symptom.** For 40 s, the coordinator, one gateway and 6 peers were cut off from the other gateway and 18 peers. 89 of 120 files were copied, although every holder was online.
A partition longer than `departure_timeout` also exceeded the copy limit.

**Cause.** A peer was offline as soon as one settled home gateway lacked it, even if a lost gateway could still have it.

**Fix.** Peers that lose their last link within six heartbeat intervals of a gateway's loss are unknown, if they are at least eight and a quarter of those online. That ends after
10 minutes, or when the gateway is settled, refuses a connection or is removed, or when no peer is online. Releases do not wait for these peers.

**Failed attempts.** `34f4a90` kept the set for 12 hours, and was undone after a second model tester found the first four of these:

| Fault | Rule now |
| --- | --- |
| After an outage of all gateways from which one did not return, a file with one copy was not repaired. | A view without online peers drops every set. |
| After the loss of a site, `peer leave` waited for dead holders. | A release does not count the set. |
| A reconnection of 0.4 s started the repairs. | A peer that returns stays in the set. |
| So did a partition soon after the gateway's restart. | Each loss opens the window again. |
| The next attempt counted only the absent members, and failed when the link opened at the end of the window. | Every member counts. |

**Inherent.** A complete partition and a site that has lost its power look the same to the coordinator: no packet arrives from either. It must therefore act alike in both,
for any length of time. Waiting leaves files with one copy in the second case, and repairing makes needless copies in the first. Data comes first, so the wait is short. A longer partition
starts repairs, within the slots. There is no wait
if a firewall answers with refusals, or if the partition begins while the far gateway is down or no peer is online.

A [restart](restart-forgets-partition.md) does not change the wait.

**Tests.** `TestPeersBehindPartitionAreUnknown`, `TestPeersThatVanishWithGatewayAreUnknown`, `TestPartitionEnds`, `TestPartitionPostponesRepairButNoRelease`.

**Cost.** After the silent loss of a gateway and a quarter of the peers, repairs start up to 10 minutes later. With fewer peers, they start six heartbeat intervals later.

## The copy limit

After `departure_timeout` the peers behind the partition expired, and repair reused their slots. This entry called that inherent: a destroyed site is as silent, and its files must be repaired. That is true only in the limit,
because the operator can say which it is, and already must, for deletes.

| Option | Verdict |
| --- | --- |
| No expiry while any gateway without a stop record is silent | Not built. A holder is expired only when a write needs its slot, so in an old cluster most volumes have all slots taken, partly by peers that left months ago. One dead gateway would stop nearly all repair. |
| Only the members of a recognized partition keep their slots | Not built. A smaller partition, or a departed peer that returns behind one, would still pass the limit. |
| Subtract each silence from each peer's absence | Not built. It needs a further record in the history, or a restart forgets it. |
| Every expiry is postponed by the longest current silence, and at most by 7 days | Chosen. A peer that had expired before the silence stays expired. Each observation of the history records the delay, from which a restarted coordinator continues. |

A gateway that refuses connections counts as silent, because a firewall can answer so. The delay ends when the gateway is settled, has a stop record or is removed.

**Mistake.** At first a restarted coordinator assumed 7 days for a gateway that it had never reached, to need no record. A model tester showed that this turned expired peers back into departed ones: files showed 9 copies
at a limit of 5, and stayed at one reachable copy. `TestRestartKeepsDelayOfExpiry` covers it. Time in which a running coordinator is cut off still adds to a dead gateway's silence.

**Measured.** On real processes, a partition of 40 s with a `departure_timeout` of 15 s and no spare slot copied none of 120 files, and left none over the limit.
A gateway that stays dead and is never removed acts like a timeout of 10 days. Simulated for a year on `tiered`, with seeds 101 to 104, that raised the expected loss from 33 to 37 ppm and the unreachable time from 0.5 to 0.9 ppm, and lowered the usable uplink from 89 to 84%.

**Tests.** `TestLongPartitionExpiresNoPeer`, `TestLostGatewayPostponesRepairForBoundedTime`, `TestSilentGatewayPostponesNoExpiryThatPrecededIt` and `TestGatewaySilenceLastsUntilGatewayIsSettledOrStopped` replace `TestLongPartitionStartsNoRepair`.
