# Copies on one computer counted as safe

A model tester ran three peers on one computer, as for three drives, and removed the five other holders. Nothing was copied in 60 s, and 20 of 20 files were lost with that computer.

**Cause.** The cluster knew the computer, but used that only for churn groups. Every other rule counted peers: `floor`, urgency, the wait with two copies, the expected loss, `fsck`, and the choice of a surplus copy. Placement also let a volume have several copies there once it had three groups.

**Options.**

| Option | Result |
| --- | --- |
| A prototype: a volume whose reachable holders are all one computer is due | Passed the script. It left the urgency routine, missed two computers with three drives, and could copy to a fourth drive. |
| Count computers only below `floor` copies | Six drives on one computer would still be safe. |
| Count computers in the leader's one coverage of reachable holders, and merge siblings before any rule of the policy | Chosen. A rule that reads that coverage needs no change. |

So `floor` is a number of computers, and a file with six copies on one computer is repaired. Only the copy limit counts peers.

Excluding siblings as destinations altogether would have harmed a cluster of three computers with four drives each: failed drives would not be replaced until a computer had no copy. So a sibling is the last choice, and only if the count of peers alone makes the repair due. Otherwise such a cluster would fill every spare slot.

The peer table's rows now have the computer, so that a change of it assesses the volumes again.

**Left.** A file whose slots are all taken, mostly by one computer, evicts no sibling's copy to make room for a repair.

**Tests.** `TestCopiesOnOneComputerAreRepairedLikeLastCopy`, and `siblings_test.go` in `internal/policy`.
