# Log stores: storage, replication and choice

## Problem

The catalog may apply an entry only once stores outside the coordinators have synced it. Those stores run inside gateways, so three things had to hold that a voter's log does not need:
a failed disk must not end the process, a store must be found and replaced while the catalog is stopped, and an ordinary restart of a gateway must not copy gigabytes.

Only the chosen designs were built. The rejections below are arguments, not measurements, unless they have numbers.

## Storage

| Option | Verdict |
| --- | --- |
| A segment file for each group | One sync for each group, an index in memory, and a scan of gigabytes at each start |
| One segment log for all groups | An idle group pins old segments, so it needs its own compaction. |
| One Pebble database, with snapshots as files | Chosen. A ballot, a truncation and new entries are one atomic batch, and one sync serves every group. |

Pebble ends the process after a failed write of its write-ahead log. The coordinator's remedy, which blocks on a full disk, does not cover other errors.
`failStopFS` reports the first failure to the store, and tells Pebble that this and all later writes succeeded. The disk is then as after a crash, and the database can be closed and reopened.

A test fails each disk operation of a short workload in turn, on a simulated filesystem, and then drops the unsynced writes. It found that a `pebble.Open` which fails at its last directory
listing leaves two goroutines running, of which one panics with a division by zero. That would have ended a gateway. Disabling table statistics stopped the panic, but not the leak.
Treating the failed listing as a failed write ended both.

On a real disk, with 4 cores of a machine at a load average of 95, the store took 1,700 to 2,900 synced appends a second from one group, and 18,700 to 22,300 from 81.
It installed a snapshot of 3 GiB and read it back in 16 s, with a peak resident size of 67 MB. No snapshot of that size has been sent between processes.

## Replication

Calls on a link can overtake each other. Sequence numbers would need a reorder buffer in the store. Instead each append repeats the unacknowledged entries, so it is valid in any order.
That costs up to three times the bytes, so appends overlap only below 64 KiB. Each store's sender reads the leader's log itself, so a stalled store holds at most three requests.

A snapshot after a fixed amount of log would cost in proportion to the state. One after as many bytes as the last snapshot has costs about as much as the log. The price is a disk of five times the state.

## Choice

| Option | Verdict |
| --- | --- |
| An assignment in the root group's directory | Balanced exactly, but the root group cannot replace its own destroyed stores. |
| Each leader keeps its stores until one fails | Every group stays on the first three gateways that started. |
| Rendezvous hashing alone | A group moves about 3 ln(256/3) = 13 times while 256 gateways start one by one. |
| Rendezvous hashing among stores that have run for 10 minutes | Chosen. In a simulation of 81 groups and 9 stores, each group needs at most 3 fills on average, and no store gets over 1.5 times the mean. |

A lost store without a spare is kept. Dropping it would let a timeout lower the write quorum from two disks to one.

## Wrong guesses

- An announcement first counted for 6 s. On real processes, `log-stores remove` then accepted the removal of the last store, because two gateways that had just stopped still counted as running.
  A coordinator now withdraws an announcement when its connection closes, and the command calls the remaining store itself.
- A store is identified by its address, and a gateway's former address can still lead to it. Its disk would then have stayed in a group twice, because a lost store without a spare is kept.
  A silent address that leaves the directory is now retired. This was found by reading the code.

## Open

- A standalone store that is given a second address counts twice until `log-stores remove` names the first.
- Only the cache's reserve puts the store's disk space first, and only its exemption from admission control its CPU time.
