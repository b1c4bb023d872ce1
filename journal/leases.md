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
