# An outage that reset the gateways' connections started repairs

**Found by** a model tester, who stopped the TCP proxies in front of the gateways for 12 s.

**Cause.** A gateway suspected its own network only if its sessions were silent. After resets it stayed settled, so when the first peer was back, the others counted as offline during their backoff.

**Fix.** A gateway that loses all of at least eight sessions within a heartbeat interval is unsettled until the peers have had time to reconnect.

**Test.** `TestResetOfEveryConnectionIsNoDeparture`.

**Cost.** If all of a gateway's peers really leave at once, their departure counts only some seconds after a peer has connected again.

A partition between gateways has [its own rule](partition-starts-repairs.md).
