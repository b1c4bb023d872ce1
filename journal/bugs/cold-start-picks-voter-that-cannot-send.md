# A cold start picked the log of a voter that cannot send

**Symptom.** `TestReplication/IsolatedLeader` timed out once, while the disk stalled for 5 s. Cold starts repeated for 50 s, and each recovered only the isolated node.

**Wrong guess.** The test's isolation drops Raft messages but lets recovery's calls pass, which was taken for a state that no network has. The test was changed to cut both.
A model that had written neither then showed the state on real processes: one coordinator accepts connections but cannot open any, as behind an egress rule, and the other two restart.
Uploads failed for the 55 s that the rule stayed, and worked 2 s after it ended, or after 2 s with both directions cut. `7a9061de` fails too. Nothing was lost.

**Cause.** A cold start reaches that voter over the asker's connection, and chooses its log because it is the longest. Its Raft messages need connections of its own, so it never wins the election.

| Option | Result |
| --- | --- |
| The others copy the winning log over their own connections | Not built. A voter would need the stores' methods for reading entries and snapshots. |
| Raft's messages use the other side's connection | Not built. It would not cover a winner that stays silent for another reason, such as a stalled disk. |
| A later cold start omits the candidates of earlier ones (built) | It needs no new message and no new safety argument: a discarded answer is a lost one, and the other answers must satisfy every quorum by themselves. |

An answer is kept if `--trust-disk` is needed, or if its voter has applied an entry that the next log lacks.

**What the first version missed.** In the test, the failed candidate could still make recovery's calls, and began each further cold start itself, just before the others. It now waits four times as long as they do.
With five voters, omitting only the last candidate lets two blocked voters take turns, so a replica keeps all candidates until it has a leader.

**Result.** On real processes with six shards and uploads running, `b350de86` had no leader after 45 s. In three runs with the fix, every upload that began 2 s after the restart succeeded, and all 577 to 670 acknowledged files were read back.
A model that had not written the change reviewed it.

**Tests.** `TestMajorityRecoversBesideVoterThatCannotSend`, `TestFailedCandidateIsDroppedOnlyIfOtherAnswersSuffice`, and a quarter of `TestSimulation`'s seeds. Those block voters' egress, omit arbitrary voters while faults are drawn,
and end with a recovery beside the largest minority of blocked voters. The other seeds omit none, so that the recorded mutations keep their schedules.

**Still possible.** The group waits for such a voter wherever it would wait for a silent one: if a store shares a voter's host, or if the others with a log are no majority.
