# Visitors, short absences and wiped peers each caused a repair storm

**Found by** two model testers, on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After 180 volunteers had tried the peer once, an ordinary day copied 48 to 95% of the store. | One table estimated every absent peer's return, so three sleeping regulars looked like a lost copy. | One table for each of three tenures. Whatever they say, a holder counts in full for its first day away, and while its absence is ordinary. | `TestVisitorsDoNotLowerSurvivalOfRegularPeers`, `TestNightReplacesNoCopyWhateverOtherPeersDid` |
| Ten short absences of one holder sent a volume at `floor` 3.4 to 4.4 times, and made no copy. | Each absence started the repair, and each return cancelled it without a trace. | A cancellation delays the next routine repair, from 10 minutes to 12 hours, and keeps the destination that has the parts. | `TestShortAbsencesDoNotRestartRepairEachTime` |
| Four peers that started empty each night drew 160% of the store on the first day, and 30% on the sixth. | They ranked as stable and empty. | A peer that lost its copies twice is the last choice for 30 days. | `TestRepairAvoidsPeersThatKeepLosingTheirDisks`, `TestVolatilePeerIsLastChoice` |

One long absence sometimes cost 2.1 to 3.4 times the volume too. That was no repair: an inventory had listed an upload's copies before their gateway reported them, and the leader read each back in full.
Such a read-back now ends when its copies are on record (`TestReadBackEndsWhenGatewayReportsTheCopy`).

**Rejected.** Tenure alone: volunteers who stay for eight days and leave would start the same storm. A delay before the first repair: the volume has really lost copies, and a small one is done before its holder returns.
The peers' reported used bytes as the sign of a wipe: gateways publish them in steps of at least 1 MiB.

**Cost.** See [the safety rules](../repair-safety-rules.md). `TestSurvivalFollowsHowAbsencesEnded` now has its departures on day 8 instead of 2, so that all peers have one tenure.

**A test that was wrong.** `TestTrafficCapsLowerTheOnlineUplink` failed after these changes, and its volumes went from 256 to 32 MiB. A second model checked that. With the earlier volumes, the test measured chance:
an online peer without a volume serves no reads and keeps its whole uplink, and such peers made up most of the result.

| Online uplink with reads, as a share of that without | Before the changes | After |
| --- | --- | --- |
| 256 MiB, placement seeds 1 to 8; the limit was 25% | 21 to 31%; four seeds fail | 21 to 39%; seven seeds fail |
| The part of that from peers without a volume | 18 to 26% | 17 to 28% |
| 32 MiB, trace seeds 1 to 10; the limit is 10% | 2 to 7% | 2 to 6% |

So the earlier policy passed only by its seed. The smaller volumes stay, with the lower limit.
