# A cold start picks the log of a voter that cannot send (open)

**Symptom.** `TestReplication/IsolatedLeader` timed out once, while the disk stalled for 5 s. Cold starts repeated for 50 s, and each recovered only the isolated node.

**Wrong guess.** The test's isolation drops Raft messages but lets recovery's calls pass, which was taken for a state that no network has. The test was changed to cut both.
A model that had written neither then showed the state on real processes: one coordinator accepts connections but cannot open any, as behind an egress rule, and the other two restart.
Uploads failed for the 55 s that the rule stayed, and worked 2 s after it ended, or after 2 s with both directions cut. `7a9061de` fails too. Nothing was lost.

**Cause.** A cold start reaches that voter over the asker's connection, and chooses its log because it is the longest. Its Raft messages need connections of its own, so it never wins the election.

**State.** `TestMajorityRecoversBesideVoterThatCannotSend` has the state that the changed test lost, as an expected failure; it showed in five of five runs. Two fixes were not tried:
a voter could copy the winning log over its own connection, as it does from a store, or a later cold start could omit a winner that did not campaign.
