# One computer supplied three churn groups

**Found by** a model tester of access control. Three processes on one disk declared three ISPs. An upload was acknowledged on them alone, and was unreadable once that computer was off.

**Cause.** A group was only what a peer declared, until an outage corrected it.

**Fix.** A peer sends a digest of its host name and machine ID. The gateway combines it with the address prefix into a computer ID, and the roster gives all peers
of a computer the labels of one. Computers behind one proxy or router stay distinct, which the address alone could not show.

A model tester of this fix restarted a coordinator, after which a peer that was gone supplied its computer's labels. They now follow the online peers (`TestComputerHasTheLabelsOfItsOnlinePeer`).

At first the invitation was part of every computer ID, so a volunteer with three personal invitations still supplied three groups (`TestOneComputerWithSeveralInvitationsIsOneComputer`).

**Second fix.** The declarations applied in any cluster with fewer than three groups, and each invitation stood for a computer on loopback, where a proxy on the gateway's host also puts real peers.
Both now need a trial cluster (`TestClusterOnOneComputerHasOneChurnGroup`).

**Limits.** A peer of an earlier release sends no digest, and a modified program can send any. An address alone cannot replace it, because all peers behind one proxy would be one group.

**Tests.** `TestOneComputerIsOneChurnGroupWhateverItDeclares` and `TestPeersOfOneComputerShareTheirGroupOnceUploadsRemainPossible`.

**Cost.** A test bed with many peers on each of three or more machines has one group for each machine. Clones with the same host name and machine ID in one network are one group.
