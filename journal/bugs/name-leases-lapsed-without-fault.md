# Name leases lapsed without a fault

**Found by** the run at full size, in which one gateway counted 998 lapses on machines whose host withheld CPU time. A lapse drops no cache, as had been guessed. It sends the shard's reads by name to its leader until the next renewal.

A lease lasts 600 ms and is renewed every 250 ms, so it should survive a stall of 350 ms. A simulation on a fake clock showed four ways in which a shorter stall ended it:

| Cause | Fix |
| --- | --- |
| A gateway converted the leader's times with its latest call. If that call had been delayed, the next lease was shorter by the delay. | Each call gives a lower bound, and the gateway takes the highest. |
| A call that arrived just after a round waited for the next one, although a newer confirmation existed. | It is answered at once if its lease may end before that round does. |
| A confirmation that took over 187 ms was passed on only by the next round. One of 225 ms let every lease lapse. | It wakes the waiting calls. |
| A coordinator skipped a round if no call had arrived since the last. | Rounds go on for four intervals after a call. |

**Tests.** `TestDelayedCallDoesNotShortenLease`, `TestLateCallsLetNoLeaseLapse` and `TestLateConfirmationsLetNoLeaseLapse`.

**Cost.** At most one more call for each late call or confirmation. A stall of over 350 ms still ends a lease; a longer lease would delay every overwrite after a failover.
