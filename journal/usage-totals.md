# Usage totals that a scrape only reads

## Problem

The first run on 200 million records missed 19 reads in 10,000 while the gateways' metrics were scraped every 10 s, and 0.4 without. Every 20 s the coordinators used all four cores for 2 s and sent
60 MB each. Leases lapsed, and a shard changed its leader. `Leader.GetUsage` was 48% of a profile. Another study, by a model tester, measured one refresh at 1.6, 6.8 and 7.8 CPU seconds for 0.3, 1.2 and 3.3 million volumes.

There were three causes, and each alone breaks the target of 0.2 CPU seconds for a scrape of all gateways.

1. `GetUsage` visited every holder of every volume.
2. Every shard has copies on nearly every peer, so 84 shards returned 2.5 million map entries, and three times that at night.
3. One gateway was meant to load for all, but the others waited only 1 s for it. The load took longer, so each then loaded for itself. They also did so whenever a shard was unreachable.

## Options

| Option | Result |
| --- | --- |
| Cache the old result for minutes | Not built. Each load would still stall the coordinators. |
| Incremental totals, in the same maps | Not built. By computation, encoding 2.5 million map entries takes over a second. |
| The same as packed lists for each shard | Not built: 33 MB a load. |
| Use the bytes that the peers report | Not built. They include garbage, and an absent peer has no report after a coordinator's restart. |
| **Incremental totals, summed over each coordinator's shards** | Built. A leader has 24 bytes for each peer, and a coordinator answers with about 0.5 MB. |

A leader takes a volume's previous assessment out of the totals and adds the new one. Stored bytes change only with the volume, and the counts at risk only below the urgent floor, so an ordinary departure adds one comparison to an assessment.
The twenty worst volumes come from an indexed heap. A property test compares all of it with a recount that visits each file.

The call has a new method ID. Under the old one, an old gateway would have taken the absent maps for empty peers, and reported too much free space.

## Who loads

A scrape asks the gateways in rendezvous order, the next one after each second, and keeps the earlier calls open. So a silent gateway costs one second, and a silent shard at most four loads, with 2 gateways or 64.
The first version stopped listening once it reached its own gateway. With a silent shard, the third and fourth gateways then timed out on their own loads while the first one's answer was waiting.

Prometheus spreads its scrapes over the interval, so a result that lasts 6 s would be loaded five times a round. It now lasts 1 ms for each peer, up to 30 s.
The shards' statuses were read for each scrape, which is gateways times shards. Above 128 such pairs, scrapes share them for 15 s.

## Results

One real coordinator led 84 shards with 1.2 million generated volumes. Eight real gateways and a mock of 30,000 online peers shared its four cores, on a busy machine. Cells are the coordinator's CPU seconds, less those of the idle windows before and after.
Each build ran once, with three rounds of simultaneous scrapes.

| | `67e65ec4` | `2580db48` |
| --- | --- | --- |
| All eight gateways at once | 11.6, 13.2, 14.1 | 0.40, 0.09, 0.08 |
| Scrapes that had the cluster's figures | 0 of 24 | 24 of 24 |
| Their duration | 4.6 s, the timeout | 0.4 s |
| The same with a third of the peers away | 13.8 | Below the windows' variation of 0.2 to 0.7 |
| One load of the dashboard's overview | 2.5 | 0.08 |

The 0.40 is against the window before it alone, because the one after it took 2 s without any scrape. Fifteen seconds of evenly spread scrapes took 22.8 s before and 8.3 s after, against 2.1 s for an idle window.
The resident memory fell by 0.9 GB in that window, and an idle one of the old build took 7.3 s in the same way. So the rest is probably the garbage collection that Go forces every two minutes, which was not confirmed.

## Other periodic calls

| Call | Cost | Changed |
| --- | --- | --- |
| The dashboard's check that each coordinator answers | It fetched 4,096 peers from each. | It fetches none. |
| `ListChangedVolumes` | Changes, and all volumes hourly, for three gateways a shard however many there are | It runs in the [background](background-class.md). |
| `ListDeadCopies`, from each gateway every 5 to 10 minutes | Gateways times the volumes with a removal that a holder has not confirmed. By computation that is 60,000 entries a second for 64 gateways, if 10 scattered deletes a second wait 12 hours. | No. Each gateway needs those tombstones, and only a load lets it evict others. A longer interval would delay those of aborted uploads. The remedy is a cursor, as the location index has. |
| `SelectKeptPeers` and `AuditPeers` | One pass over the volumes for a step of a rollout, one shard at a time, whatever the gateways | No |
| `GetStatus` | It sorts the outdated peers for each shard. | No |
| Leases, presence, the dashboard's samples, the log's status | Gateways, shards or peers, and no volumes | No |
