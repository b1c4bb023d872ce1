# Showing reads, checking a part, and raising the settings

## Problem

An operator's trial found a dashboard that said "Healthy" while 7.5% of reads missed, and for 31 s after its gateway hung. It named
no file at risk. `fsck --verify` read everything or nothing, and the numbers of copies were fixed at `init`.

All times here are from a machine with a load average of 80 to 155 on 32 vCPUs.

## Counting reads

A Prometheus histogram for every read would add a clock reading and several atomic operations to a read from memory. The hit counter
became the histogram's bucket instead, and one `time.Now` (two clocks) became two monotonic readings. The price is that the histogram's
sum omits the first bucket. `BenchmarkRead/cache=true/size=16384`, minimum and median of 20 short runs, alternating:

| Version | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| Before | 763, 1,040 ns | 684, 763 ns | 747, 1,203 ns |
| After | 716, 1,136 ns | 958, 1,120 ns | 789, 1,127 ns |

Allocations are equal. The noise exceeds the difference, so these runs cannot exclude a cost of a few percent.

`reads_total{cache="hit"}` calls a block from its owner a miss. A hit flag in the owner's response was not built: one minus fetched
over served bytes needs no protocol change, and is what the uplinks carry. It has no meaning for one gateway, which fetches for the others.

Each gateway samples only its own counters, and is asked for a fixed-size summary while a page is open. The existing table of reads by
peer was gateways times peers rows every 2 to 6 s with a page open; it is now cached in proportion to its rows.

A paused gateway now shows after 5.9 s. The cheap `reads` request has its own 4 s timeout, which the slow history request could not have.

The token is in `history.state`. Unlike session storage, that is not handed to other pages of the origin in the same tab.

## Names of files at risk

The catalog maps names to files only. A reverse index would add a replicated write to every upload, in another shard than the name's,
and was not built. Each shard's leader scans its names instead, up to a million. Decoding whole records took 2.3 s, too near the 3 s
timeout; decoding only the file ID took 1.1 s (one run each). Larger shards leave some files unnamed, and `fsck --names` names them.
The volunteers' ranking needs no names, and covers every file.

## Raising the settings

The copy limit is in the directory and in each shard, and no transaction spans both. Because it only rises, a leader takes the maximum:
it commits the directory's limit before it admits an upload, or adopts the shard's if its root replica lags. That also covers a backup
whose groups are from different instants. Lowering has no such rule, and is refused.

Leaders start again on the same roster. Rebuilding the roster was simpler, but replays all history while uploads wait.

The random fault simulation raises the settings three times a run. Seed 15 failed with 3 reachable copies under a floor of 4. The first
guess, that expired holders kept their slots, was wrong: the final phase had connected peers only until three groups were online, so
three peers existed. It now connects `floor` groups; the oracle is unchanged, as is the schedule at a floor of 3. Then 75 seeds passed.
