# A removed gateway that started alone served a deleted file

**Found by** a model tester of [the peers' confirmation](gateway-restart-without-servers.md), which caused it.

**Cause.** A delete answers 204 without a removed gateway. Its disk was current, so the peers' records showed nothing that it lacked.

**Fix.** The record also lists the registered gateways, and one that a later list lacks serves nothing until a server confirms it.

**Test.** `TestPeerEvidencePermitsReads` in `internal/gatewayd`.

**Cost.** Every online peer gets a synced write when a gateway is added or removed.
