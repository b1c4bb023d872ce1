# A learned network, or a container, split one computer into several churn groups

**Found by** a model tester, on real processes. The containers were a known issue.

**How it showed.** After a provider's outage, a volunteer added a second drive as a second peer. With only that computer and one other online, an upload got 201.

**Cause.** The peer table made a computer's declarations equal, but learned labels belong to a peer, and outrank its declaration.
A container has its own host name, which was part of both IDs of a computer.

**Fix.** The policy knows each peer's computer, and gives all of its peers the factors of the one with the latest evidence, as the last step.
Learning also separated a newcomer from the peers whose network it declares. It now takes the learned network that all of those share.
The gateway derives a computer's boot ID from the kernel's alone, which Docker, Podman and runc share with their host. Running peers need no update.

**Tests.** `TestLearnedNetworkAppliesToNewPeerOfComputerOrDeclaredNetwork` and `TestContainersOfOneKernelAreOneComputer`. `TestComputerBootIDIsIndependentOfAddress` no longer requires a container to be a computer of its own.

**Cost.** Virtual machines that were cloned with their memory count as one computer until they restart, which risks no copy.

**What remains.** Virtual machines on one host, and containers that get a boot ID of their own (LXC, systemd-nspawn), show nothing that they share. They are one group only if they declare the same zone and network, as they do by default.
