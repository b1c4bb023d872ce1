# Stalls after a server fails

## Problem

When a shard's leader was killed, reads by name and uploads waited for an election timeout of 0.7 to 1.4 s. A small photo has a deadline of about 1 s, so the reference workload missed up to two reads at each kill.
Reads by hash were not affected, because followers answer their lookups.

**A wrong guess.** The first measurement showed the same stall for reads by hash. The script had asked for hashes that it never uploaded, and only a leader can answer 404.

## Options

| Option | Verdict |
| --- | --- |
| Halve the election timeout | Not tried. Starved coordinators already fail to keep a leader. |
| Serve names under a longer lease | Not tried. It covers only cached names, and every overwrite would wait for it after a failure. |
| Transfer the leadership at SIGTERM | Covers only orderly stops, which the next row covers too. |
| A follower that has missed a heartbeat calls its leader, and campaigns if the connection is refused | Chosen. The slowest read by name after a kill fell from 0.81 to 1.08 s to 0.03 to 0.10 s. |
| Campaign in the membership's order, without the random part of the timeout | Chosen. After a silent stop, it went from 0.60 to 1.00 s to 0.64 to 0.73 s. |

Both only start pre-votes, so one follower's mistake deposes nobody. [The last section](#kills-and-rolling-restarts-beside-the-third-release) has the runs. About ten requests a second needed the failed leader, so their maximum understates a short stall:
a preliminary run had 0.22 s.

A first series kept its data on a disk that was shared with other jobs, at a load average of up to 300. It was abandoned after one run of this build, in which a kill stalled names for 0.76 s and an upload for 2 s, and a SIGTERM stalled them
for 2 s and 6.8 s, with one failed request. The third release's runs in that series reached 1.3 s and 2.5 s. The cause was not traced; the series on a RAM disk did not repeat it.

## Cold starts

The round in which log stores sync a new ballot waited up to 5 s for every store that had answered the survey. With one store that never syncs, the first commit took 5.2 s. The others now get 250 ms after a quorum has answered,
and it takes 0.29 to 0.38 s (five runs). The protocol is unchanged, because any call may fail. A store that alone has the latest entries is still awaited.

An earlier report of shards without a leader for 6 s after a restart of all servers was not reproduced. In five restarts with 16 shards and 24 peers, after 0 to 20 s of downtime, every shard granted leases within 0.8 s.
6 s is the [wait for peers' positions](../internal/coordinator/README.md#positions-on-peers) when most of a leader's 32 peers stay away. That wait guards against wrong answers, and was kept.

## Proxied reads

A proxied read was reported to end after 10 s of silence during the verification of a large file. The timeout applies to the target's answers to probes, not to the response, and `TestProxiedReadOutlastsFailedTargets` has a verification of one minute. Nothing was changed.

## Kills and rolling restarts beside the third release

Each row is three runs of real processes, alternating with the third release, with every body checked. None was wrong. The peers had no added delay, and the data was on a RAM disk.

Both tables ran on 4 vCPUs of a busy machine, with 24 peers, 3 coordinators, 4 shards and files of 12 kB. Cells give the slowest request in seconds, at 180 requests/s; the third release's is in parentheses.

| One of 4 gateways, and the coordinator that leads most groups | Read by hash | By name, in either API | Upload |
| --- | --- | --- | --- |
| Are killed | 0.02 to 0.05 (0.05 to 0.07) | 0.03 to 0.10 (0.81 to 1.08) | 0.03 to 0.11 (0.62 to 1.20) |
| Get SIGTERM | 0.01 to 0.11 (0.01 to 0.05) | 0.01 to 0.42 (0.78 to 1.10) | 0.03 to 0.44 (0.79 to 1.12) |
| Lose power | 0.28 to 0.32 (0.21 to 0.27) | 0.64 to 0.73 (0.60 to 1.00) | 0.76 to 1.00 (0.57 to 1.04) |

No request failed. After a silent stop, a read by name waits up to 0.75 s for the election, so one of a small file from a distant holder can pass its deadline.

| Rolling restart of 3 coordinators and 8 gateways, at 70 requests/s of 15 kinds | Failed requests | Duration |
| --- | --- | --- |
| Third release | 41 to 53 of about 2,600 | 14 to 19 s |
| This build | 0 of about 3,600 | 26 to 34 s |

The load generator checked `/healthz` each second, removed a gateway after two failures, and repeated no request. Deletes take up to about 4 s during a restart, because they wait for the leases of stopped gateways and former leaders.
`TestRollingRestartBehindHAProxyFailsNoRequest` runs the HAProxy example.
