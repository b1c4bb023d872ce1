# Two stalling gateways hid departures for good

**Found by** a model tester of placement. Two of three gateways paused for 1.8 s of every 5 s. After 11.5 minutes, up to 36 of 200 files still had one online copy.

**Cause.** Each pause starts an unsettled incarnation, whose absent peers are unknown and count toward `floor`. Only a lost gateway had a deadline, and each change of state restarted it.
If every gateway stalled, no absence was ever observed.

**Fix.** Each gateway has one total of lost and unsettled time, which falls while it is settled or no peer is online. At 10 minutes, its list counts as complete.

**Test.** `TestStallingGatewaysHideDepartureForBoundedTime`. In the tester's case, every file has three copies after 601 s.

**Cost.** Beyond those 10 minutes, a peer that is only reconnecting to a stalled gateway counts as offline for that moment.
