# One identity ran twice, and one disk counted twice

**Found by** a model tester of access control. With three gateways, a second process with a peer's invitation or directory was admitted, so uploads were
acknowledged in two churn groups and reads failed. A disk that enrolled again under another ID lost its copy to its own old record. The ISP `" "` made a new group for each peer.

**Cause.** A gateway compared a process only with its own sessions, and a refused peer went on to the next gateway. Enrolment accepted any ID for any
directory. The gateway derived a network only for an empty label, while the policy trimmed it.

**Fix.** A gateway has every gateway that lists another boot decide between the two (`ClaimIdentity`), at admission and whenever such a listing appears later. A refused
peer stays with its home gateways. A directory with copies refuses another ID, and an invitation without a name if its identity file is lost. The gateway trims the label.

The refusals were later replaced: see `lost-identity-counts-twice.md`.

Keeping the old ID under any valid invitation was rejected: whoever has a leaked personal invitation could then undo its expulsion.

**Tests.** `TestOneBootPerIdentityAcrossGateways`, `TestYoungerBootIsClosedAfterPartition`, `TestRefusedDuplicateDialsNoFurtherGateway`,
`TestDirectoryWithCopiesKeepsItsPeerID` and `TestBlankNetworkLabelIsDerivedFromAddress`.

**Cost.** A restarted peer waits up to 3 s longer for admission if a stalled gateway still lists its previous process. Gateways that cannot reach each other can still
admit one process each, if those do not share a reachable home gateway.

Peers on one computer that declare different ISPs are in `one-computer-three-groups.md`.
