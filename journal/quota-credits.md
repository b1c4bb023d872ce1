# Credits for quotas

## Problem

A model tester found that a write under a quota read the index state and the usage of every shard, three times: 504 reads at 84 shards. A small PUT cost 4 to 5 times the CPU time, and with two of
five coordinators down, 50 of 50 writes failed, against 29 without a quota. The quota had to stay as strict as it was.

## Options

| Option | Result |
| --- | --- |
| One shared reading of all shards for each write | Kept for writes without a credit: 84 calls, which concurrent writes share. A shard that is down still fails it. |
| A gateway reuses a reading while much is free | Rejected by argument: another gateway's large write can take all of it. Only a timed lease would prevent that. |
| One shard keeps each bucket's total | Rejected: every write would commit twice, and depend on that shard. |
| A fixed 84th of the quota for each shard | Rejected: a large file or uneven keys would be refused beside free space. |
| Credits that the shards enforce | Chosen |

In a *round*, every shard gets an equal credit, together half of the free space. A write that its shard's credit covers commits there alone. A write that it does not cover begins a new round if the next credit would
cover 16 such writes. Otherwise it revokes the credits, and the bucket uses exact readings as before, for at least 10 s.

A grant needs no second phase. A gateway uses a round only after a reading in which all shards have it, and the credits fit beside the usage. A write without a credit names the round that it read, and its shard refuses it after a later grant.

## Wrong guesses

- Writes without a credit first ran beside the credits, in the other half. Two that overlap then fit the quota together but not that half, and later writes exceed the quota on credit. Now a bucket has either credits or exact writes.
- A revocation was at first enough. But the next small write would grant again before the large one had committed, hence the 10 s.
- The catalog's version does not show that every gateway counts credits, because its raise awaits only the coordinators. Credits also need every awaited gateway to have registered its resources.
- Forty random seeds did not notice a shard that ignores the round. `TestDelayedWriteWithoutCreditRevokesLaterRound` does.

## Measurements

Real processes on three shared cores: five coordinators with three replicas, 84 shards and one gateway. The builds ran alternately, three times each. The CPU time includes the idle servers'.

| | Before | After |
| --- | --- | --- |
| CPU time of a small upload under a quota | 114 to 158 ms | 18 to 21 ms |
| The same without a quota | 14 to 26 ms | 20 to 24 ms |
| Failed writes of 50 under a quota, with two coordinators down | 50 | 31 to 32 |
| The same without a quota | 26 to 29 | 27 to 35 |

## Cost and limits

A write on credit makes 4 calls, like one without a quota. A round costs 84 commits and two readings. A gateway needs one reading after its start and after each change of the directory, so a shard that is down
still fails the writes of a gateway without one, and those to a shard whose credit is used up. A gateway that has not yet noticed a revocation receives one body before it refuses it.
