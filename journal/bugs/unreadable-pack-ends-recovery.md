# A forgotten file in an unreadable pack answered 404

**Found by** a model tester of the operator's tools. The only holder could not open its pack during `recover`, which exited with 0.

**Cause.** The peer omitted that volume from its list and its inventory, so `recover` and the leader took it for inventoried.

**Fix.** It lists the volume, whose listing then fails, and marks its inventory as incomplete. It stays awaited.

A second model tester showed that this failure made `recover` skip the peer's other volumes. A quick one no longer does.

**Tests.** `TestForgottenFileInUnreadablePackIsNotAbsent` and `TestQuickListingFailureSkipsNoOtherVolume`.

**Cost.** A pack that stays unreadable keeps absent hashes at 503 until its volunteer deletes it, or the peer is revoked. A peer of an earlier release still omits the volume.
