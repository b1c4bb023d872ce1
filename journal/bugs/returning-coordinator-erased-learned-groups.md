# A returning coordinator erased the learned churn groups

**Found by** a model tester, on real processes.

**How it showed.** One of three coordinators was paused during a provider's outage, from which the others learned that nine peers are one group. It returned and led the root group again.
The nine were then nine groups for good, and an upload to three of them got 201.

**Cause.** A leader's daily checkpoint replaced the labels in every replay, whatever that leader had missed. Closing a gap took only the absences from the history.
It also skipped peers that had joined in the gap, and a departure that was the last stored observation, so those absences began again at 0.

**Fix.** Labels merge by the time of their evidence, in a replay and in a running table. A removal is recorded with its time too. So a checkpoint cannot erase what its writer never knew, in any order of leaders.
A table merges the history's peers and labels when it closes a gap, and every 15 minutes, because an outage that it saw only in part can be learned much later.

**Rejected.** Writing no labels while a gap is open. A coordinator that returns in the middle of an outage has closed its gap before the others learn anything.

**Tests.** `TestCoordinatorThatMissedOutageKeepsLearnedNetwork`, `TestChangedDeclarationRemovesLearnedNetworkFromHistory` and `TestPeerThatJoinedAndLeftDuringGapKeepsItsAbsence`.

**Cost.** Each coordinator replays at most six hours of history every 15 minutes, in at most 1% of its time. Checkpoints have a new kind of label, which earlier programs ignore.

**What remains.** Uploads do not wait for the root group. So a returning coordinator uses its earlier groups until its root replica has caught up.
The expected failure `TestCoordinatorWithoutLaterHistoryKnowsLearnedNetwork` shows it.

No fix keeps uploads independent of the root group. Take a shard's leader whose root replica hears nothing, once with a provider's outage in the time that it missed, and once without. Its disk and its messages are
equal in both, so it acknowledges the same uploads. To refuse in the first, it must refuse in every outage of the root group.
Withholding its leaderships until its gap closes, and merging every minute, were considered and not built. Each only shortens the period, and the first delays every restart's handover by up to 5 s.
The uploads of that period have the groups that every coordinator used before the outage.
