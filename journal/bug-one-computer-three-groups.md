# One computer supplied three churn groups

**Found by** a model tester of access control. Three processes on one disk declared three ISPs. An upload was acknowledged on them alone, and was unreadable once that computer was off.

**Cause.** A group was only what a peer declared, until an outage corrected it.

**Fix.** A peer sends a digest of its host name and machine ID. The gateway combines it with the invitation and the address prefix into a computer ID, and the roster gives all peers
of a computer the labels of one. Computers behind one proxy or router stay distinct, which the address alone could not show.

A model tester of this fix restarted a coordinator, after which a peer that was gone supplied its computer's labels. They now follow the online peers (`TestComputerHasTheLabelsOfItsOnlinePeer`).

**Limits.** A cluster that would be left with fewer than three groups could acknowledge nothing, so there the declarations apply. That keeps the documented trial on one machine working.
Separate invitations are the operator's statement that peers are separate, and local clusters rely on it (`TestOneComputerWithSeveralInvitationsIsOneChurnGroup`, an expected failure). A modified program can send any digest.

**Tests.** `TestOneComputerIsOneChurnGroupWhateverItDeclares` and `TestPeersOfOneComputerShareTheirGroupOnceUploadsRemainPossible`.

**Cost.** A test bed with one shared invitation and many peers on each of three or more machines has one group for each machine. Peers of earlier releases send no digest.
