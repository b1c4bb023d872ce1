# A rollout skipped the soak and audit of updated peers

**Found by** a model tester. With one slow coordinator, 5 to 10 of 10 peers ran the release while they counted as declined.

**Cause.** A peer that had just started the release declined the repeated offer, and nothing ended that state. Separately, the controller ended a trial by wall time, although the peer counts its time online, so late failures withdrew nothing.

**Fix.** The peer's version decides its state, whatever it has answered. A peer also reports whether it is on trial.

**Test.** `TestPeerThatDeclinesAfterItsUpdateIsSoakedAndAudited` and `TestReleaseIsWithdrawnThroughoutTrialOfPeerThatIsOftenOffline`.

**Cost.** One field in a peer's specification.
