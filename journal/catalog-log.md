# A catalog that never goes back

## Problem

At b2fc85d, a catalog whose coordinators started from old disks kept accepting changes, and then rebuilt its lost history from peers. That took about 8,000 lines and caused
26 of the README's 50 known issues. In one experiment the fork wrote 93 entries with the term and index of lost ones, so Raft's own identifiers could not even detect it.
The survey that guarded single old disks also needed every voter after a power cut, so one destroyed coordinator of five stopped the catalog.

## Decision

Log stores sync each entry before it is applied, and a cold start continues from the best log of a majority of voters and a read quorum of stores. [The specification](../internal/coordinator/consensus/README.md) has the rules.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where is the ballot? | In the term: 32 bits of counter, 16 of suffix, 16 of elections. A voter stores nothing new, and Raft itself refuses lower ballots. An overflow of the elections is a cold start. | A 24-bit counter cannot hold a time in seconds, which lets an accepted loss outrank disks that nobody has seen. Counters start at 65,536, because restored groups of earlier releases have terms near 2^41. |
| How do voters get the winning log? | They take its end as their floor, and Raft copies it. Only a store's log is fetched, by one voter. | Installing it on each voter before it votes needs a second replication path between voters, and a snapshot on each before any service. |
| When is the ballot raised? | Only after a read-only round shows that the quorums answer | Raising it at every attempt stops a working majority for as long as the stores are away, and syncs on every retry. |
| Which voters does a restore name? | One; the group then grows as usual | Several: an empty voter refuses a snapshot that does not name it, and the entry that names it cannot be applied without that voter. |
| How does a group get its first stores? | It runs without the gate until then. After a restart, such a log must ask every possible store. | A gate from the start makes `init` and `credentials create` wait for a gateway. Trusting such a log lets a disk from before the upgrade fork (seed 414). |
| How is a compacted position checked? | By the ballot at its index; the last 64 ballots are recorded | A hash for every entry grows without bound. A history that goes back always continues in a new ballot, unless the servers' memory is rolled back too. |

The first four alternatives were rejected by argument, and not built.

## What the simulation found

The design had passed 3 million runs of a model with three voters and atomic calls. The simulation adds the Raft library, the real rules of stores and recovery, held messages, snapshots,
changes of voters, and a phase in which the group must converge. Its glue between those parts is its own, and its writes take no time.

| Finding | Frequency | Fix |
| --- | --- | --- |
| **Loss.** Voters A, B and C commit C's removal on A and C. C deletes its replica and A is wiped. C's tombstone names A and B, so B's answer satisfied the survey, and B was elected without the entry. The survey of b2fc85d had the same rule. | 2 seeds in about 45,000 | A survey needs a majority of recovered voters, not half. With two voters, every restart is a cold start. |
| **Loss.** A stale log named a voter that had since been removed. That voter counted as an empty member, all had answered, and the store was old. | 1 in about 180,000 | A winner must contain every membership that an answer has applied. |
| A restore's fence arrived after the restore had been repeated elsewhere, and reserved the only store for ever. | 1 in 1,000 | That fence is a compare-and-swap on the store's ballot. |
| A store that had missed the end of a restore, or seen an abandoned one, refused the running group's voters. | 4 in 10,000 | A winner from the restore's ballot or later lifts the reservation. Otherwise the error asks for the restore to be repeated. |
| A leader on an old disk had not applied the entry that added a voter. That voter was empty, refused the snapshot, and was needed for the next commit. | 5 in 1,000 | A configuration entry proves that the one before it was applied, so a leader applies that far without the stores. |
| Recovered replicas could elect nobody, and only unrecovered ones began cold starts. | 3 in 10,000 | Any replica without a leader may begin one, after a delay. |
| A learner had synced the ballot of an abandoned cold start, and could never follow the running group. | 1 in 10,000 | It may begin a cold start in that case. |
| A former learner's log ended after the winner's, so it refused its vote in every ballot. | 1 in about 180,000 | It votes for the floor. |

One change came from argument: the design opened the gate with any entry of the leader's *ballot*. An uncommitted tail of a term between that entry's and the leader's
would then beat the stores. The gate needs an entry of the leader's *term*.

After these fixes, 400,000 seeds of 6,000 steps had no violation, and all converged. Both losses appeared only after partitions were also drawn at short-lived states:
just after a configuration is proposed, a voter restarts, or a cold start ends. Before that, 20,000 seeds had passed.

### Mutations

Each mutation weakens one rule. The number is the first failing seed of that version.

| Mutation | Seed | Symptom |
| --- | --- | --- |
| A decision has no floor | 0 | No convergence |
| No gate | 11 | Fork |
| One store is a read quorum | 58 | Fork |
| A change of stores takes one entry | 59 | Conflict at a store |
| Pending configurations are never committed at a start | 172 | No convergence |
| One store is a write quorum | 195 | Conflict |
| The longest log wins | 281 | No convergence |
| Fenced reports are not checked | 297 | Conflict |
| A log without stores is trusted | 414 | Fork |
| One recovered voter is a sufficient survey | 427 | Fork |
| A refused fence counts | 3,905 | Fork |
| Any incarnation takes a decision | 5,341 | Fork |
| A cold start ignores the old stores | 10,145 | No convergence |
| Half of the voters are a sufficient survey | 17,947 | Conflict |
| A losing tail refuses votes | 19,183 | No convergence |
| An entry of any term opens the gate | 36,722 | Conflict |
| A removed voter is an empty member | 43,587 | Fork |

Three mutations survived, and only table tests cover their rules: a cold start with a minority of voters and a voter that vouches before the ballot's first election (50,000 seeds each),
and ballots without a suffix (20,000 seeds of an earlier version). A minority cannot elect a leader, so the first probably costs only availability. The suffix matters when all servers go back,
which is outside the simulated model. For the second, the schedule may simply be too rare. The default run now also has a recorded seed for each mutation, 21 with those of the next section, and fails if their schedules change.

## What an independent test on real processes found

| Finding | Fix | Rejected, by argument |
| --- | --- | --- |
| A leader that reached the voters but no store kept leading, for as long as the fault lasted. | It yields to a voter whose probe succeeds. Service returned within 6.2 s in three runs with blocked routes. The simulation has no clock, and does not cover this. | Yielding whenever entries wait moves the leadership in circles while the stores are slow or down. |
| **Loss.** Old voter disks named retired stores that had been emptied. All answered, so the old log won. | Such a log needs an answer from every possible store. If its stores are silent, those that announce the group are asked. | Asking every gateway in every cold start costs gateways times groups. |
| A destroyed host had a voter and one of two stores, and the cold start waited for that voter. | `--confirm-destroyed` ends the wait for voters on that host. | Counting them as empty would let a minority start. |

With both of the latter faults in the simulation, 60,000 seeds passed. Seed 87,480 then refuted an exception that the second fix had copied from logs without stores: a voter that
has run since the group was seeded can still be outdated, because a restore may have replaced it.

If the successors are down and the old disks do not know them, those disks look like current ones whose stores were wiped, so both [now wait for an operator](empty-log-stores.md).
A store keeps the groups that have moved away, because deleting them would make that case the usual one.

## Real processes

On one machine with a load average of 70 to 130, the tests of `internal/e2e/coldstart` passed 20 times of 20. Those of old disks fail if the cold start ignores the stores.
After a power cut of the servers' file system that destroyed one coordinator and one gateway, reads, a listing and an upload succeeded within 0.5 to 1.4 s (40 runs, with 3 and with 5 coordinators).
There the dead servers refuse connections. With a coordinator whose packets were dropped it took 2.6 s (one run), because a survey waits 1 s for it.

## Cost

`BenchmarkPropose` with three voters, before and after, alternately, three runs each. The three stores share the process, its 4 cores and its disk, which overstates the loss of throughput and omits network delay.

| Clients | Median before, ms | After | Commands/s before | After |
| --- | --- | --- | --- | --- |
| 1 | 0.70 to 0.81 | 1.4 to 1.5 | 930 to 1,260 | 540 to 620 |
| 64 | 2.0 to 2.3 | 3.5 to 5.7 | 23,000 to 28,000 | 9,300 to 15,900 |
| 1,024 | 10 to 12 | 15 to 19 | 76,000 to 88,000 | 48,000 to 57,000 |

The stores' sync follows the voters', because stores take only committed entries. Followers apply up to one heartbeat (100 ms) later than before when no further entry follows.
