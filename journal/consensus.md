# Consensus: recovery from old disks, and the write path

## Problem

Raft assumes that a synced write stays. Holdfast promises that a coordinator with an old or empty disk catches up before
it votes. Reading etcd's Raft showed four ways in which such a member does harm: it votes for a log that lacks a commit;
it votes twice in a term; the leader never lowers its match index, so it is never repaired; and a heartbeat's commit
index is applied unchecked.

## Recovery

| Option | Result |
| --- | --- |
| Rejoin only through a live leader | Rejected: a restart of the whole cluster has no leader. |
| A new member ID at each start | Rejected: the membership change needs a quorum, so it has the same problem. |
| Survey the other voters | Chosen. [The specification](../internal/coordinator/consensus/README.md) has the rules. |

The first version of the survey, `n - quorum + 1` answers with a term floor and a log floor, is enough for three
voters. Working through five voters and membership changes found these holes before any code was written:

- The silent fifth member can be a candidate that holds the asker's forgotten vote, or a leader that holds its forgotten
  acknowledgement, and can complete that quorum after the survey. Members now report the highest term for which they
  granted a pre-vote, and a second round moves past that term unless its leader answered.
- A quorum can belong to a membership that the others have in their logs but have not applied. The survey must satisfy
  those memberships too.
- Removed members that answer "empty" would let an old disk finish a survey of an obsolete membership. They keep a tombstone.
- Skipping the survey after `Bootstrap` is unsafe when `init` is resumed on a wiped member, so new groups survey as well.

Resetting the match index by forcing an election would interrupt writes. Instead the leader removes and adds the member
in its own tracker, with a placeholder voter in between so that no intermediate quorum is smaller.

A wrong guess: that the heartbeat's danger is only the panic on a commit index beyond the log. Limiting the index to
the last entry avoids the panic, but then an old disk with a since-overwritten entry commits that entry. The follower
accepts a heartbeat's commit index only if its log ends in the leader's term.

Each safeguard was disabled in turn to check that a test depends on it:

| Disabled | Result |
| --- | --- |
| The log floor | A leader is elected that must not be |
| The match index reset | An old disk never catches up |
| The heartbeat's term check | The test with an overwritten entry never finishes |
| The log's sync | Two commands are acknowledged with the same result after a power loss |
| Log retention during a snapshot | The member needs a second snapshot |
| The tombstone in survey answers | Passed at first, because a tombstone also blocks the old member's pre-votes. The test now checks that the replica stays in recovery. |

The five-voter fence is covered by tests of its rule and of liveness, not by a reproduction of the delayed vote.

## Write path

The Raft loop does no writes. One goroutine writes the log and one applies, each taking everything queued during its
previous batch. Proposals that arrive during a write are packed into one entry, so no timer is needed. With three voters
on a busy 32-core machine and one shared disk, 1 client got 570 commands/s, 64 got 15,700 and 1,024 got 94,700, against
a goal of 30,000. Latency stays within a few syncs, so throughput follows the number of concurrent proposals. No other
design was built, and the gains of packing and of asynchronous writes were not measured separately.

Asynchronous writes have a cost: a leader with a stalled disk still sends heartbeats and is never deposed. It now
transfers the leadership when one write takes 2 s and the others have committed without it. The first version lacked the
second condition. In a race build on an overloaded machine, every replica took many seconds to write a 12 MiB command, and
that test timed out: with equally slow disks, a transfer completes just as the write would have committed, and aborts it.
That was a real defect, but not the timeout's only cause: the test failed again at a load average of 180, with repeated
elections. The command takes 0.5 s and causes no election in a normal build, and 6 to 10 s in a race build. Its test now
runs alone, and requires that every replica applies the command instead of requiring an uninterrupted proposal.

Snapshots ran at 773,000 records/s for 2 million records, including the membership change. Extrapolated, not measured,
200 million records take over 4 minutes, which is why a leader retains its log for a member that is being rebuilt.

## A marker without its manifest

The test that crashes a database at every file operation failed in 9 of 40 runs: Pebble creates a manifest and then the marker that names it, and syncs the
directory only after both. A crash that keeps directory entries out of order leaves a database that does not open. The directory is now synced before each marker.

## Benchmarks with log stores

All replicas and three stores ran in one process over loopback TLS, on one virtual disk and 4 cores of a 32-vCPU virtual machine
that was shared with other jobs (load average about 70). Commands are 100 random bytes. Ranges cover three runs.

| Voters | Clients | Commands/s | Median, ms | 99th percentile, ms |
| --- | --- | --- | --- | --- |
| 1 | 1 | 660 to 870 | 1.0 to 1.2 | 4.2 to 6.3 |
| 1 | 1,024 | 72,000 to 83,000 | 11 to 12 | 26 to 40 |
| 3 | 1 | 540 to 620 | 1.4 to 1.5 | 6.4 to 9.3 |
| 3 | 64 | 9,300 to 15,900 | 3.5 to 5.7 | 10 to 16 |
| 3 | 1,024 | 48,000 to 57,000 | 15 to 19 | 43 to 66 |

Ten failovers from a silent leader took a median of 0.76 s and at most 0.80 s. In one run, a new learner received 2 million records in 2.2 s.

```sh
go test ./internal/coordinator/consensus -run '^$' -bench Propose -benchtime 1s -count 3
go test ./internal/coordinator/consensus -run '^$' -bench Failover -benchtime 10x
go test ./internal/coordinator/consensus -run '^$' -bench Snapshot -benchtime 2000000x
```
