# One computer was several churn groups if gateways saw it at different addresses

**Found by** a model tester of the [fix for one computer](one-computer-three-groups.md), on real processes.

**How it showed.** With three gateways in three networks, an upload got 201 while only one computer was online. One gateway on IPv4 and one on IPv6 made that computer two groups.

**Cause.** The computer ID includes the address prefix of one connection, and a computer's peers use different gateways.

**Fix.** A peer also sends a digest of the kernel's random boot ID. The roster gives all peers with one name and boot ID the computer ID of the first, also when one moves to another gateway. A leave compares boot IDs too when it looks for an offline peer of its computer.
Clones of an image draw different boot IDs, and another volunteer cannot guess one, so neither merges households.

**Rejected.** The boot ID alone would part a restarted computer from its peers that stay offline. Hardware addresses are random on many laptops, and repeat in virtual machines.

**Tests.** `TestComputerAtSeveralAddressesIsOneChurnGroup` in `internal/roster`, and `TestComputerBootIDIsIndependentOfAddress` in `internal/hub`.

**Cost.** The larger spec lowers a gateway's limit from 70,000 to 67,000 peers. The coordinators record a Linux peer's spec again after each restart of its computer.

**Other systems.** macOS has a random ID in `kern.bootsessionuuid`. Windows has none, so its peers use `MachineGuid` and the kernel's start time, less any later change of the clock.
Microsoft documents only the size of the structure that has that time. Windows clones with one host name that start in the same second can count as one computer, which risks no copy.
`TestKernelBootIDIsEqualInTwoProcesses` passes on Linux and under Wine. Wine exposes the host's boot ID; with that hidden, the test fails without the fix. The macOS code was only compiled.

**What remains.** An offline peer from before its computer's restart is matched only by the prefix, so
a leave may not wait for that peer's drive.
