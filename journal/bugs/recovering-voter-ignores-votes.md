# A recovering voter ignored vote requests after its leader stepped down

**Found by** one failure of `TestRecovery/EmptyVoterOfTwo` on an overloaded machine. The full voter was elected and stepped down for lack of a quorum before it had sent a snapshot. The group then stayed without a leader, and logged nothing.

**Cause.** Raft ignores vote requests for an election timeout, counted in ticks, after a leader's last message. A recovering replica got no ticks unless its own membership had several voters, so that a sole voter could not elect itself. For an empty replica, or an old disk that names one voter, that timeout therefore never ended. The former leader's pre-votes counted as contact, which also suppressed the survey and its warning. A group that needed this vote had no leader until the replica restarted.

**Fix.** Such a replica advances Raft's clock with `TickQuiesced`, which starts no campaign. The rules for its vote are unchanged. The library marks that method as deprecated, so an upgrade may need a replacement.

**Test.** `TestRecoveringVoterVotesAfterItsLeaderStepsDown`, with an empty disk, a learner's and a sole voter's. Each case fails without the fix.
