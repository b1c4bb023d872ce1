# Without the catalog, a holder that answered after a second was never found

**Found by** a model, in three checker runs that shared one core. Earlier runs on an overloaded machine had shown the same refusals, without a known cause.

**Symptom.** 145 reads got 503 although a holder was connected. Those examined took 1 to 5 s, and said "no current copy was found, and the catalog did not answer".

**Cause.** The search of the peers gave each one second to answer. A fetch has no such limit, so a slow holder's file was readable only while the catalog answered. A saturated uplink or a busy computer is enough.

**Fix.** If a search finds nothing and a peer timed out, a second one waits 4.5 s. A third, of 1 s, finds a holder that connected meanwhile, because later reads share the search.
Under a lease, the search after a failed fetch is not repeated: that fetch has waited for the current holders.

**Rejected.** One longer timeout. A single silent peer would then occupy all rounds, and delay the searches of files that other peers have.

**Tests.** `TestHolderWithLongRoundTripIsFoundWithoutCatalog` and `TestHolderThatConnectsDuringRepeatedSearchIsFound` in `internal/gateway`.

With real processes, a read whose holders were paused for 2 s got 503 without the fix, and 200 with it or with a coordinator.

**Cost.** While the catalog is down and a silent peer still counts as online, a read of a file that no peer reports gets its 503 after 6.5 s instead of 1 s. A holder that needs over 4.5 s is still not found.
