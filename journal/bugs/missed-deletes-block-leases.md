# A gateway that missed many deletes never regained its leases on a slow link

**Found by** a model tester, on real processes: 84 shards, one coordinator, and a gateway with a downlink of 5 Mbit/s that was cut off while 40,000 files were deleted.
After its return it stayed at `leased_shards 0`, and every delete by hash, at any gateway, got 202. No answer was wrong.

**Cause.** One response has the missed changes of all of a coordinator's shards, up to about 4 MiB. The whole call had a fixed timeout: 2.5 s for files, 1 s for names.
A response that took longer was discarded, no cursor advanced, and the gateway asked for the same bytes again. The loads of tombstones (4.5 s), the location index (10 s), the directory (15 s),
a gateway's snapshot of its peers (30 s) and a log store's snapshot and entries (60 s) had the same loop.

**Fix.** All of them use `link.WithProgressTimeout`, which ends a call only after that time without a byte of its response.

A lane sends one response at a time, and 84 shards load at once, so a response can wait long for its first byte. The bytes of the responses that may be ahead of it therefore count too: those of
the calls that began before its timeout first passed. They are finite, so a handler that hangs still times out on a busy connection.

A lease still counts from the coordinator's confirmation, converted with the time at which a request was sent. One that arrives after a long transfer has expired, and the next call brings a valid one.

| Rejected, by reasoning | Why |
| --- | --- |
| Smaller responses | Each method needs its own limit, and 84 concurrent pages exceed any timeout together. |
| `DropAll` after a failed call | The gateway would then load the same deletes as tombstones, under another timeout. |
| Any byte of the connection as progress | Pongs and other calls would keep a hung call open for good. |

**Cost.** A hung handler is noticed later while earlier large responses still arrive on its connection. Each call looks up one context value. No format changes.

**What keeps a fixed timeout.** Calls for a client's request, and updates of presence, whose timeout bounds the age of a coordinator's view. A server that forwards a call sends nothing until it has the whole response,
so a slow link behind it shows no progress. That applies to a peer's pages of files, which pass through a gateway.

**Tests.** `TestGatewayOnSlowLinkReceivesBacklogAndRegainsLease` fails for both kinds with the fixed timeout. `TestProgressTimeoutSparesSlowAndQueuedResponses` and its two neighbours cover the rule. The other loads have no test of their own.
In the tester's case, the gateway now has all 84 leases within 7 s of its return. With 30,000 missed names at 10 Mbit/s, its name leases are renewed too.
