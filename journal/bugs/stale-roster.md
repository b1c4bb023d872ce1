# A restarted or paused coordinator expired a peer that had just left, or delayed a repair

**Found by** model testers of the core and of the known bugs, who restarted or paused a coordinator around a holder's visit.

**Cause.** A roster read the history once, before its replica had caught up, and counted a pause as absence. The only guard was the gateways' memory, which a restart emptied.
The 12 h bound on a repair's delay was also kept only in the leader's memory, and began again whenever no copy was reachable.

**Fix.** A roster notes each period that it did not observe. Once the history has passed its end, the roster takes the absences from there; until then, for at most 15 s, no holder
expires. Gateways save the peers' last-seen times. The time below `floor` is at least what the holders' absences show.

Failing the confirmation of an absence during such a period was tried first, but the leader takes that failure for a return, and evicts a copy.

**Tests.** `TestAbsencesFollowHistoryOfUnobservedPeriod`, `TestPauseIsNoAbsence`, `TestRestartedGatewayRemembersVisit` and `TestChangesOfLeaderDoNotExtendRepairDelay`.

**Cost.** A coordinator replays the recent history once more after each start or pause. A gateway rewrites one small file as peers come and go. A file that loses a copy while its other holders have
long been absent is repaired without a wait.
