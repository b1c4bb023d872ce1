# One identity ran twice, and one disk counted twice

**Found by** a model tester of access control. With three gateways, a second process with a peer's invitation or directory was admitted, so uploads were
acknowledged in two churn groups and reads failed. A disk that enrolled again under another ID lost its copy to its own old record. The ISP `" "` made a new group for each peer.

**Cause.** A gateway compared a process only with its own sessions, and a refused peer went on to the next gateway. Enrolment accepted any ID for any
directory. The gateway derived a network only for an empty label, while the policy trimmed it.

**Fix.** A gateway has every gateway that lists another boot decide between the two (`ClaimIdentity`), at admission and whenever such a listing appears later. A refused
peer stays with its home gateways. A directory with copies refuses another ID, and an invitation without a name if its identity file is lost. The gateway trims the label.

**Not fixed.** Without the identity file the previous ID is unknown, so any personal invitation is accepted, and another name makes the copies count twice
(`TestLostIdentityIsNotReplacedByAnotherName`, an expected failure). A fix must store the ID with the packs.

Keeping the old ID under any valid invitation was rejected: whoever has a leaked personal invitation could then undo its expulsion.

**Tests.** `TestOneBootPerIdentityAcrossGateways`, `TestYoungerBootIsClosedAfterPartition`, `TestRefusedDuplicateDialsNoFurtherGateway`,
`TestDirectoryWithCopiesKeepsItsPeerID` and `TestBlankNetworkLabelIsDerivedFromAddress`.

**Cost.** A restarted peer waits up to 3 s longer for admission if a stalled gateway still lists its previous process. Gateways that cannot reach each other can still
admit one process each, if those do not share a reachable home gateway.

**Open.** Three processes on one computer that declare three ISPs are still three groups (`TestOneComputerIsOneChurnGroupWhateverItDeclares`, an expected failure).
Counting one invitation and one address as one group was not built: to a gateway, the documented trial on one network looks exactly the same, as do all
peers behind a TCP proxy, and those clusters would refuse every upload.
