# Presence, routing and finding leaders

Packages: `internal/hub`, `internal/presence`, `internal/liveness`, `internal/clusterclient`.

All numbers come from one process with real TLS sockets on loopback, mock peers and mock coordinators, on a 32-core
AMD EPYC whose load average was 30 to 40. A pause is a TCP proxy that holds bytes. Options without numbers were
rejected by reasoning and never built.

## When an absent peer is offline

Repair, expiry and uptime history all act on Offline. A gateway holds an eighth of the peers (two links each, 16
gateways), so mistaking its failure for departures starts a repair storm.

| Option | Result |
| --- | --- |
| Offline when no gateway lists the peer | A coordinator restart makes every peer depart. |
| Offline only while all gateways are observed | One dead gateway stops all repair. |
| Move down the ranking past lost gateways | A gateway that the watcher has lost may still hold the peer, so the third gateway's answer proves nothing. |
| **Offline when one of the two top-ranked gateways is observed, settled and lacks it** | Chosen. |

The cost: with two of 16 gateways dead, departures of 1 peer in 120 stay Unknown until the operator removes one of the
two from the directory.

A gateway settles four heartbeat intervals plus 2 s after peers became able to reach it: three for a peer to notice a
dead connection, one for its redial delay. It waits longer while its session count grows by more than 5% per interval.
It starts a new, unsettled incarnation in these cases:

- It is added to or removed from the directory.
- It has not run for 1.5 intervals. The check precedes every publication. A check on the tick alone is too late, because
  after a resume the closed sockets can be handled before the tick.
- At least eight peers, and all of them, are overdue. It settles again only after one is heard from.

A stopping gateway publishes nothing, so its closed connections are no departures either.

## A paused server

A read has a 1 s deadline, and the pool needs 3 s to close a silent connection. A per-call timeout cannot replace that,
because large reads and `DeleteFile` legitimately take seconds. Constant probes would cost every idle pair of servers.
`liveness.Monitor` probes only after 100 ms in which calls were outstanding and none completed, and declares a stall
150 ms plus two round trips later.

| Case (`go test -v -run Paused`, five runs) | Time |
| --- | --- |
| First read after its preferred gateway is paused | 252 to 257 ms |
| Next read | 0.15 to 0.82 ms |
| Leader and the next member both paused, until the third member is asked | 488 to 505 ms |
| Blocked `DeleteFile`, from the election to its result | 4 to 9 ms (the poll interval grows to 100 ms) |

A call to a peer was cancelled and sent through the other gateway; [a monitor per route](stalled-routes.md) has since replaced that. A call to a leader stays open while the other members
are polled: cancelling on a false stall would execute `DeleteFile` twice and report `found` as false. `GetLeader` adds 7
or 8 allocations and 700 bytes to a call; its time is below the noise of `BenchmarkGetLeader` (121 to 138 µs, against 135
to 139 µs for the pool alone).

## Scale

| Benchmark (three runs) | Result |
| --- | --- |
| `BenchmarkGetPeer`, 100,000 peers, 16 gateways, one thread | 604 to 613 ns online, 507 to 571 ns offline, no allocation |
| The same, eight threads | 76 to 108 ns per call in total |
| `BenchmarkMassReconnect`, 5,000 peers, one gateway, both ends on four threads | 428 to 441 µs per peer, about 2,300 peers/s |

The requirement is 10,000 peers a minute. A run with 10,000 peers exceeded the process's limit of 20,000 file descriptors.

## Following the directory

Polling one coordinator fails when that one is cut off from its quorum, because it keeps answering with an old version.
The client therefore polls all of them. Epochs are random, so "newer" is undefined across epochs. "Never return to an
abandoned epoch" would make one wrong switch permanent. Instead, another epoch wins when a majority of its own
coordinators report it and they outnumber those of the current epoch.

## Wrong guesses

Both appeared in 80 runs of the hub's tests with the race detector, at a load average above 100.

- Two runs lost the session of a healthy mock peer with a 200 ms heartbeat. The guess was that a starved gateway sends
  its ping late, so a ping must now have been outstanding for six ticks too. The rule stays, but it did not explain the
  failure: at a load average above 200 the loss recurred in 2 of 80 runs. The likely cause is that the round trip itself
  was starved. Real peers redial and mocks do not, so the tests now use a 500 ms heartbeat. The test of a sending peer
  also failed there, because its peer was silent during the test's setup; it now connects last.
- `Route` skipped every unresponsive home gateway once another had responded. A gateway that has just started is still
  marked unresponsive, and its peers are not yet in the view, so one read failed with its holder connected. Only a
  gateway with a late probe outstanding is skipped now. A second read failed because the pool refuses calls for up to
  250 ms after a refused dial; that window remains.
