# Ending an excess in few steps

**Problem.** After an expired holder's return, a file may be over the copy limit for 5 s. At `67e65ec4`, `make check` failed four of 21 seeds with 89 files over that bound, and kept no history of them.
A model tester's script, which lets the coordinator run for 1 ms in each 0.7 s, needed 36 to 37 s.

## Trace

Seeds with only faults of peers passed six times on two cores each. With all faults and one core each, all four of the failed seeds failed again, with 3 to 1,200 violations of `copy-limit` and `rejoin-limit`.
That build logged each of the leader's slow commits and calls. Those of seed 6, whose peers had restarted at 50.1 s:

| Seconds | Step |
| --- | --- |
| 50.7 to 51.1 | The rejoins commit. |
| 51.1 to 52.1 | The evictions wait for inventories, and fence staged holders, one commit after another. |
| 52.1 to 53.2 | Probes of the holders that are to lose copies |
| 53.2 to 54.8 | A proof, a read-back, a proof and a listing, and the probes again |
| 55.2 | Most evictions commit. The rule's 5 s have ended. |
| 58.4, 61 | The busiest volume's evictions commit, and its copies go. |

No request was lost or stuck, and no copy was written over the limit. Each step took 0.3 to 1.0 s, and the steps were serial. Seed 9's 27 violations of `no-deletion` had the same cause in the file examined:
its late eviction met a fault of the coordinators, and came so long after the return that the checker found no reason for it.

In the script, noticing the return took two of the coordinator's turns, a call one to three, and a commit two to five. Comparing 600 files took the leader 1,200 calls. The bound is eight turns.

## Options

| Option | Result |
| --- | --- |
| Shorten the leader's chain only | Kept, below. By the times above, no chain with a commit can meet the script's bound. |
| Commit the eviction or the drop while the holder is away | Not built. An eviction is final, and a dropping holder is not read, although it may return as the only reachable one. |
| Let gateways act without the leader | Not built. Every gateway would need the files of each expired holder, and could not see the offline copies. |
| One call, in which a gateway compares the copies and drops the returning holder | **Chosen.** The request left 1.4 s after the peers' start, and the script passes. |

## A drop without a commit

The gateway's request can run at any later time, and its leader may be deposed. The danger is a cycle: the gateway drops A because of B, while a leader evicts B because of A.

| Protection | Why not |
| --- | --- |
| A fencing token from the leader | It costs a round trip, and a new leader would still have to revoke it or wait 20 s. |
| Each side revokes the other's tokens | It is safe, but voids unrelated removals in the volume, and older peers cannot revoke. |
| A fence at the rejoin only | A holder that has left again rejoins while it is offline. |
| **Every check of a copy ends with a fence** | Chosen. Peers of all releases refuse a drop below their placement number, and a rejoin raises that. The fence returns a listing, so it replaces the call that a read-back ended with. |

`TestDelayedSurplusDropRemovesNoCopyThatJustifiedEviction` ends with two copies without the fence. Half of the random fault simulation's seeds now answer proofs, and a third of their drops run after the leader has given up.

**The first version applied to one volume in six.** The policy preferred to evict another holder, for a slightly lower cost. It now saves a returning holder only for a churn group, a computer, or a second time zone or network.
Simulated on 500 peers, with the cost's choice and then without:

| Trace | Unreachable ppm | Expected loss, ppm | Repair, % a day |
| --- | --- | --- | --- |
| Tiered, 60 days | 0.34, 0.32 | 27, 27 | 4.41, 4.41 |
| Tiered, a year | 0.15, 0.18 | 22, 22 | 2.71, 2.72 |
| Heavy-tailed, 60 days | 0.01, 0.01 | 47, 47 | 2.89, 2.89 |
| Heavy-tailed, a year | 0.01, 0.07 | 34, 34 | 2.00, 1.98 |

**The second applied to no volume of the random simulation,** because it excluded any with unknown generations, which each volume of an earlier term has. The request now names the generations that may go, so the peer refuses it for any other.

## The chain

It remains for a holder of which some copy is needed, and for holders that return together with others whose inventories are due.

- The probe runs beside the verification, and serves the commit and the request too. It ran up to four times.
- Staged holders are fenced together, and all holders get their removals together.
- An eviction no longer waits for the removal of the holder's dead generations.
- Up to 1 MiB of small files is read back, in batches of 1,024, while the larger ones are compared.

| Measurement | `67e65ec4` | Now |
| --- | --- | --- |
| Steps of a simulated mass return, ten runs or more | 12 or 13 | 10 or 11 |
| One holder at 0.7 s a step, simulated | 8.0 s | 6.5 s, so 5 s are still missed |
| Violations of seed 6 with only rejoins, on one shared core, side by side, once | 572 | 100, without the last item |

In that run, most evictions committed 3.3 s after the rejoins began, and the volumes with the most files after 6 s. The last item is for those: it took a simulated volume of 769 files from 14 steps to 10.
The next step would be to move the four calls of a read-back into the gateway, and to fetch the fencing token during the commit.

**A later failure.** Seed 9 then had 22 violations at a load average of about 500, where a commit took 0.8 to 1.2 s. Its log also showed two rejoins that began 3 s late. Each peer had returned while its expiry was being committed,
so the likely cause is a removal request that still had the holder's task slot. An expired holder now has its own; `TestRejoinDoesNotWaitForRemovalFromBeforeExpiry` fails without that.

**Rejected.** Running the listing beside the second proof saved a step, but failed `TestReadBackFromReplacedPacksPermitsNoRemovalOfLaterFile` in 2 of 300 runs.

## Checks afterwards

`make check` itself was not run. These ran once each, on real processes, on a machine whose load average was 170 to 550. Each seed had two cores, 150 s of faults, at most 4,000 reads a second, and no clock skew.
Each used the newest commit at its start, from `322051c8` to `c028b209`.

| Run | Result |
| --- | --- |
| Seeds 6 to 9, 11, 13, 15, 16 and 18 | Only seed 9 failed, as above. It was not run again. |
| Seeds 1 to 5 and 24 to 26, with loop disks and read errors | No violation |
| The script with the starved coordinator | It passed five of five times at `ee84c2fe`. |
| The eight planted bugs nearest to these changes | Seven broke their rules. `MarkedHolderIsDropped` did so only in a second run: in the first, the checker counted its removals as evictions after read errors. |
| 300 new seeds of the random fault simulation | No violation |

None of the 7 million requests lost a file or got a wrong answer.

**Not traced.** With one core for each seed, `67e65ec4` also broke `operator` twice, in a `coordinators remove` and a `restore` that took over 90 s, and `availability` in seed 11. Neither recurred on two cores.
