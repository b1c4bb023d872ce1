# Leases lapse after a coordinator's quick return

This bug delayed reads, and gave no wrong answer. A model tester later reproduced it by suspending five of eight peers as a coordinator returned.

## Symptom

In an evening of 12 s, the killed coordinator and gateway return after 4 s. The coordinator takes its shards back within 0.5 s. The gateways then log
"no coordinator has renewed the lease" for those shards, and have them again 3 to 6 s later. Reads by name and by link wait meanwhile; reads by hash do not.

```sh
holdfast-lab reference --members 40 --files 300 --gateways 6 --gateway-cores 0 --first-hour 23 --hours 1 --preload-delay 3s \
    --warmup 4s --duration 12s --drain 6s --seed 3 --ample --players 1 --phase evening --phase evening
```

| Commit | Late reads in each phase |
| --- | --- |
| `b350de86` | 24 of 587 |
| `51a8eebd` | 0, 20 and 19 of 587 |
| The same with a warm-up of 12 s | 0 of 703 |
| `2042e6aa` and its parent, with 300 members | 77 to 209 of about 4,500, in all six phases |

## Cause

Every phase begins with a restart of all gateways, so the kill came 8 s after that. Six full-size runs with 9 s of warm-up and an outage of 7 s had no miss.

A gateway that had run throughout and the one that had just returned got each lease in the same millisecond, and two shards of one coordinator were 2.7 s apart.
That points to the new leader rather than to a gateway's delay before it dials again. The leader had logged its election and its file index at once.

In its first 6 s, a coordinator that has restarted answers nothing for a shard until most of 32 peers have shown it their log positions (`waitForPeerPositions`), which reveals a loss of all servers' disks.
The other coordinators hand its shards back without regard to that. In the one log that was examined, the coordinator confirmed its directory at 37.89 s, and the leases returned at 43.90 s: at that timeout.
So most of those peers did not answer. Probably they had left just before, and still counted as reachable after the gateways' restart; that part was not checked.

## Fix

A coordinator reports whether it is still in those 6 s, and no leader hands it a shard meanwhile (`TestCoordinatorThatAwaitsPositionsGetsNoShard`). It can still win an election, and then waits as before.
The cost is that the leaderships are spread evenly 6 s later after a restart.
