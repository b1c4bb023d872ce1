# A restore counted a destroyed store toward its read quorum

**Found by** `TestSimulation`, in about 864,000 new seeds from 2,000,000, 3,000,000 and 4,000,000. It was not shown on real processes.

**Symptom.** In seed 4238782, a group had moved to one store, which was then confirmed as destroyed. An abandoned restore had reserved a retired store, so the restore was repeated. It continued from the
retired stores, and **lost 25 applied entries** that the voter still had.

**Cause.** A cold start counts a destroyed store as an empty answer, because the voters' logs make up for it. A restore used the same rule, although it reads no voter's log.
The command checks the read quorum without that rule first, so on real processes the store must be lost and confirmed between that check and the coordinator's attempt.

**Fix.** A restore's read quorum ignores the confirmation, so it waits. `restore --accept-loss` then continues from the voter's log.

**Test.** `TestDestroyedStoreCountsOnlyBesideVoters`. A [later fix](cold-start-trusts-stale-store-answers.md) changed the seed's schedule.

**Cost.** Such a restore waits instead of continuing, so the operator must accept a loss.

**Tried and undone.** A first version ignored the confirmation in every rule of a restore, which then awaited destroyed stores that the log does not name (seeds 6007133, 8007916 and three more).
Ignoring `--confirm-current` in a restore too follows by the same argument. Then 2 of 7,000 seeds (5001013, 5300896) never converge, because the simulation cannot accept a loss.
No seed lost an entry through that rule, the command refuses empty stores first, and the confirmation lasts for 5 s.

## Seeds that do not converge

None of these lost an entry. `TestSimulationOfSeedsWithoutProgress` has the first kind, as an expected failure.

| Seeds | State | Remedy |
| --- | --- | --- |
| 2220908, 3241449, 3245136, 6028256 | Every current store is destroyed, and the only other one is retired and needs a snapshot, which [it must not get](store-replacements-in-cold-starts.md). | Start a store at another address. |
| 3184097, 5011756 | The sole voter's disk is empty. A learner's log makes a second voter, but no current store has that entry, so the learners leave the start to the voter. | Fixed: if every voter answers without a replica, a learner fences them. That creates their replicas, which start from the stores by the ordinary rules. 12,000 new seeds from 11,000,000 and 12,000,000 pass (`TestSimulationOfEmptySoleVoterWithLearners`, and `EmptySoleVoterWithLearner` in `consensus`). A group without a learner still needs `restore`. |
| 9024694 | Two of three voters do not recover beside one that cannot send. | [Fixed](cold-start-awaits-retired-first-store.md) |

The first kind has had its attempt: the version that filled such a store lost applied entries in seed 1173373, and the mutation "a retired store is filled with a state that names it" repeats that.
A snapshot is an applied state, which still names the retired store as current. The leader can apply no later entry before a store has it, and a store takes no entry without a snapshot.
Between the two, voters on old disks would find a filled store that names no successor. A fix needs a store that installs a snapshot and the entries up to the last change of stores in one step. That changes the stores' protocol, and was not built.

## Old histories that a cold start continues

The [three remaining cases](../empty-log-stores.md#what-remains) were examined again, by argument only. In each, the running servers' disks are exactly those of a state from which the cluster once had to start,
so no further field on a disk or in an answer, such as an identity or an ancestry, tells them apart. Only a server or peer with later knowledge does, and those halt the group. `recover` now also finds the
lost files where no peer had a position.
