# A partition between two sites started repairs (fixed for the first 10 minutes)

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

**Still open, and why.** A complete partition and a site that has lost its power look the same to the coordinator: no packet arrives from either. It must therefore act alike in both,
for any length of time. Waiting leaves files with one copy in the second case, and repairing makes needless copies in the first. Data comes first, so the wait is short. A longer partition
starts repairs, within the slots. After a further `departure_timeout` the peers expire, and their files can pass the copy limit until they are reconciled. There is no wait
if a firewall answers with refusals, or if the partition begins while the far gateway is down or no peer is online.

The copy limit cannot be kept either. Take a file whose slots are all taken, with one copy on the near side and the others behind the silence, after `departure_timeout`. If the far site is
destroyed, its peers are expired, and the file must be repaired into their slots, or it stays at one copy for good. If the site is only cut off, the same repair passes the limit. The coordinator
has received the same packets in both cases, so every rule breaks one of the two promises. The loss of a last copy is permanent, and an excess ends when the peers return, so it repairs.
A holder is expired only when a write needs its slot. A [restart](bug-restart-forgets-partition.md) does not change the wait.

**Tests.** `TestPeersBehindPartitionAreUnknown`, `TestPeersThatVanishWithGatewayAreUnknown`, `TestPartitionEnds`, `TestPartitionPostponesRepairButNoRelease`.
`TestLongPartitionStartsNoRepair` is an expected failure.

**Cost.** After the silent loss of a gateway and a quarter of the peers, repairs start up to 10 minutes later. With fewer peers, they start six heartbeat intervals later.
