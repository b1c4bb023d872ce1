# Leases of many gateways and shards

## Problem

Each gateway ran two long polls for each shard: one for deletes, every second, and one for names, every 150 ms. Each answer needed a
confirmation of the leadership that began after its request, and so a round of Raft heartbeats and of calls to the log stores. Each
overwrite and each delete woke every gateway. With 256 gateways and 80 shards, that is 157,000 calls a second before any client does anything.

`holdfast-lab control-plane` measures this with real processes only. A mock gateway would have hidden the costs that nobody had listed.

## Design

A gateway has one long poll for each coordinator and each kind of lease. It names its cursor in every shard, and the coordinator answers for
those that it leads. So a gateway needs no redirect, and a failover causes no extra calls.

| Cost | Before | Now |
| --- | --- | --- |
| Calls | Gateways × shards | Gateways × coordinators |
| Confirmations of a shard's leadership | Up to one for each call | One for each renewal interval |
| Gateways that a change of a name wakes and awaits | All | Those that may have cached it |
| Gateways that a delete of a file wakes | All, at each delete | All, but at most 2,000 calls a second for each coordinator |

A delete of a file cannot be limited to its readers. Followers and the location index answer lookups too, so the leader does not know the readers, and
every gateway needs the tombstone for an outage.

## Safety argument

Written before the code. D is the duration of a lease. Clock rates differ by less than 4%, as 10% of D covers below.

**1. A lease ends at most D after a confirmation of its leader began.** Let the confirmation begin at C, by the coordinator's monotonic clock.
The gateway knows calls that it sent at S, by its own clock, and that arrived at R, by the coordinator's. For such a call with R ≤ C ≤ R + D, it
counts the lease from S + (C − R). The call was sent before it arrived, so that time is not after C, except for the rates' error over 2 D.
A coordinator's clock that stands still makes C − R smaller, which shortens the lease. A call with R > C is never used, because there a stopped clock would
lengthen it. Each process has a random clock ID, so readings of two processes are never compared. The gateway still needs both its monotonic and its wall clock to be before the end.

**2. A successor waits for it.** A successful confirmation shows that no later leader had been elected at C. It also checks that the table's term had not ended, which
covers a successor within the same Raft term. Every successor creates its table after C, and acknowledges no delete, and proposes no change of a stored name, for 1.1 D.

**3. The leader itself waits for it.** It records the lease, until C + 1.1 D, and only then lists the changes for the response. A revocation is first made listable, and only then reads the leases.
So each revocation is in the response or awaits the lease. The gateway applies a response's changes before its lease.

**4. Responses of two coordinators do not mix.** A gateway applies a shard's update or lease only if its cursor is still the one that the call carried. A cursor's ID is random for each term, and a leader
takes an acknowledgement only with its own ID. The ID changes only together with a lease, and that lease replaces the earlier one even if it ends sooner. So the gateway's cache, cursor and lease always
come from one leader, and rules 1 to 3 apply to that leader alone.

**5. A gateway caches a name only if the leader will revoke it there.** The leader has a Bloom filter for each gateway. Under one mutex, it checks that no change of the key is in progress, adds the key,
and takes the gateway's cursor. It reads the value afterwards. A later change finds the key, since a Bloom filter has no false negatives, and revokes it at a later cursor.
As before, the gateway refuses to cache an answer whose cursor is before its own.

**6. Forgetting is a revocation of everything.** A full filter or queue is cleared, and that takes a position in the gateway's sequence, at which the gateway drops all of the shard's names. Until
the gateway has acknowledged that position, every change awaits it, as if the filter had every key. A leader forgets a gateway only long after its lease has ended, and its next cursor has a new ID.

## What the first design of each part missed

| Guess or attempt | Result |
| --- | --- |
| Route each poll to its shards' presumed leader, and follow redirects | Rejected on paper. A failover would split a poll into one for each shard, just when the coordinators need their CPU for elections. Naming every shard to every coordinator costs 10 bytes for each. |
| Count a lease from the call that it answers | A gateway that is woken often then never waits long enough for a confirmation. Rule 1 lets any answer carry the latest one. |
| Pass a coordinator's time of confirmation as an age | Unsafe if its clock stands still between the confirmation and the answer. |
| Poll through the coordinator's liveness monitor | The monitor probes every 100 ms while a call is open, which would have been 7,700 calls a second. |
| Wait a quarter of an interval for a round's confirmations | A shard that takes longer is renewed one round late, and its name leases lapse. The round now waits for three quarters. |
| Put overwrites of unread names in the batch of uploads | Dropped: the audit log records a change's intent before a call of its own. |
| Record every key that a gateway asks for | Requests for absent names would fill its filter. The leader now records only keys that exist, and reads them again. |

Weakening the reset rule, the inherited wait or the check of the term makes `TestCachedNamesAreLinearizable` fail on most seeds. It noticed the last only after it could cut a gateway off
from one coordinator. It misses the second read and rule 4, so those have tests of their own.

## Tombstones

Every gateway scanned every volume of every shard, at each term and every 10 minutes, and read a manifest entry for each dead copy. It kept 148 bytes for each, until the last holder had removed its copy.

A search checks a peer's claim of a volume and a generation, so it needs no file ID. A shard now keeps the unremoved dead generations of each volume in memory, and a gateway loads those sets.
File IDs remain for the latest deletes and for bounds. A load that names no file cannot drop a cached result of a search, so each load ends those results.

| One gateway's load, 300,000 volumes without dead copies, one run | Coordinator's CPU |
| --- | --- |
| Scan of the volumes | 0.4 s |
| Index | Under 0.05 s, the resolution of the measurement |

A cursor over the changes was not built. By computation, 500,000 volumes with dead copies are about 6 MB for each load, and 25 MB in a gateway; neither was measured.
Partitioning the tombstones by owner was rejected, because a gateway that is cut off must still hide every deleted file.

## Other costs with gateways times shards

| Cost | Now |
| --- | --- |
| Every gateway swept every shard each five minutes, with a Raft entry each: 72 entries a second at 256 × 84 | The shard's leader asks one gateway. |
| Each leader ranked all log stores ten times a second, with a SHA-256 for each | Every two seconds while its stores work |
| A new leader asked every gateway about each expired holder of each volume | One call to each gateway for up to 2,048 peers of all shards |

The presence feeds are for each pair of gateway and coordinator already, and three gateways poll each shard for the location index. Neither grows with the product.

## Result

[The figures](#results-with-256-gateways-and-84-shards) are from an otherwise idle machine. The earlier design ran once there, with 256 gateways and 84 shards. It saturated the 32 cores, took 74 s instead of about 20 to start its servers,
and had not finished the second phase when the run was ended after 125 s, so it has no figures at that size. On shared cores, one run each:

| 32 gateways, 80 shards; load average over 100 | Before | Shared polls alone |
| --- | --- | --- |
| Idle: coordinators' cores; writes a second | 2.14; 17,300 | 0.89; 4,000 |
| Cached names | 2.76; 27,100 | 1.00; 3,400 |
| Name leases that lapsed with cached names | 2,253 | 36,814 |

The second run had about twice the load, and still waited only a quarter of an interval for confirmations. Name leases still lapse whenever a gateway or coordinator is stalled for about 350 ms. Reads then go to the leader.

**The target of one core is met only when idle.** With cached names, 3,100 polls and 1,000 confirmations of log stores each second add 0.6 cores: about 140 µs for each call, most of it system calls and Go's scheduler. Five deletes by hash a second add 0.75:
each wakes 256 gateways, and takes about ten commits, one for each holder's removal. A floor for the polls, at 20 µs a call, would be under 0.1 cores.

## Results with 256 gateways and 84 shards

```sh
holdfast-lab control-plane --directory /dev/shm/cluster --gateways 256 --shards 84 --peers 300 --duration 6s --warmup 2s
```

Three coordinators, 256 gateways and 300 peers ran as real processes on one 32-vCPU AMD EPYC machine, which the gateways kept about two thirds busy. The catalog had about 1,100 tiny files, on a RAM disk. Ranges cover three runs.

| Load, in addition to the rows above | Coordinators' cores in all (target: 1) | Lapsed [leases](../internal/coordinator/shardleader/README.md#leases) (target: 0) | Busiest peer, kbit/s (target: 50) | Latency |
| --- | --- | --- | --- | --- |
| None | 0.76 to 0.84 | 0 | 0.9 | |
| Every gateway reads cached names of every shard | **1.4** | 0 | 1.1 | |
| 10 deletes/s, in this row only | **2.0 to 2.2** | 0 | 4.0 | Median 44 to 57 ms by hash, and 13 to 15 ms by name |
| 33 to 35 listings of 1,000 keys a second, in this row only | 3.4 to 3.5 | 0, 0 and 336 | 3.0 | Median 23 to 27 ms |
| One coordinator is paused | 4.1 to 4.4 | Its shards' name leases | 14 | At most 1.3 s for a listing, and 1.8 s for a change of a cached name |

An idle gateway used 0.07 cores. Every listing asks every shard, and fails while one has no leader.
Many shards also share fewer commits: 128 clients' uploads of 1 kB cost the coordinators 6.0 to 8.6 ms each with 84 shards, and 2.3 to 2.7 ms with 4, on a busy machine.

## A second attempt at one core

The same command ran with `--peers 100 --duration 4s --warmup 1s` on an otherwise idle machine, alternately before and after the changes of [an entry's cost](idle-shards.md#the-cost-of-an-entry). The later build also answered a round's polls from one goroutine.

| Coordinators' cores, three runs | Before | After |
| --- | --- | --- |
| Idle | 0.78, 0.75, 0.70 | 0.66, 0.66, 0.65 |
| Cached names | 1.53, 1.33, 1.28 | 1.35, 1.33, 1.39 |
| 10 deletes/s | 2.10, 1.89, 2.02 | 1.83, 2.03, 1.96 |
| 31 to 38 listings/s | 3.33, 3.29, 3.38 | 3.15, 3.53, 3.25 |

**The target is still missed, and only the idle cost fell.** No lease lapsed in these phases of any of the six runs.

Both guesses of the first attempt were wrong. A delete's removals now share one entry, but they were a small part beside the gateways' polls. The polls were thought to contend for the tables' locks, but one goroutine gained nothing, and was removed again (`2d5876f2` has it).

No function dominates a profile with 40 gateways; the lease tables take 7% of it. The cost is the number of calls, each with its system calls and wakeups:

| Calls a second at all coordinators, with 10 deletes/s | Counted with 40 gateways | Computed for 256 |
| --- | --- | --- |
| Polls of name leases | 510 | 3,100 |
| Polls of file leases | 270 | 1,700 |
| Confirmations by log stores | 1,100 | 1,300 |
| Raft deliveries | 650 | 650 |
| Polls of the location index | 500 | 500 |
| Announcements of stores | 60 | 380 |

One core would need about half as many calls, and so name leases of twice the length. Every overwrite after a failover would then wait 0.7 s longer. That was rejected: users would notice the wait, and one core among three coordinators is cheap beside 256 gateways.

The count also showed a cost with gateways times shards that the phases omit. Each scrape of a gateway's `/metrics` asks every shard for its status and its usage, which with 256 gateways and scrapes every 30 s is 1,400 calls a second.
The tool's own scrapes surround each phase, and may have caused the earlier lapses. One call for each coordinator was not built.
