# A leave ended beside an absent drive

**Found by** a model tester.

**How it showed.** A peer started without its drive, the other holders went offline, and its leave ended after 1 s although no file was reachable.

**Cause.** The leader drops an emptied holder within seconds, so the check of a leave found no volume of that peer.

**Fix.** The drop records the peer and the time in the volume, where an election does not lose them. For `departure_timeout`, the leave waits while a file of that volume is unreachable.

**Tests.** `TestLeaveOfEmptiedPeerWaitsForUnreachableFilesAcrossElections`.

**Cost.** Up to eight entries in a volume's record, at catalog version 5, and 24 bytes of memory for each volume. Each last poll of a leaving peer scans the shard's volumes.
