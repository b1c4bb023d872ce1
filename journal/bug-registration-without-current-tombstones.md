# A removed gateway is registered again without current tombstones

**Found by** a model tester, on real processes, in two ways. The bug is open, and no fix was attempted for lack of time.

**How it showed.** A removed gateway served a deleted file from a holder that had missed the delete, while the shard had no majority and the gateway that confirmed the delete was down. Each way showed in 2 of 2 runs:

1. The gateway started while the root group had no leader, and was paused for 3.5 s. The delete answered 204 during the pause, and the registration committed afterwards.
2. The coordinators started from old disks, two stopped gateways were removed, and the delete answered 204. The first gateway started and answered 503. The second then started and answered 200.

**Cause.** Nothing ties the load of the tombstones to the commit of the registration, and deletes await only registered gateways.

1. `registerGateway` invalidates the tombstones before it calls `AddGateway`. `syncTombstones` can load them again, and so clear the mark, while the gateway is still unregistered.
2. `applyUpdate` registers the other addresses of the first gateway's `MergeDirectory`. The second gateway never sees a directory without itself, so it invalidates nothing. By reading, `mergeLostGateways` and `addGateways` also register third parties.

**Left to try.** For the first, count a load only if the directory listed the gateway when it began, and load again once it is listed.
For the second, keep a registration counter for each address, and invalidate when it differs from the one on the gateway's disk.

**Test.** `TestDeleteBetweenTombstoneLoadAndRegistrationIsNotMissed`, marked as expected to fail, shows the first. Only the tester's script shows the second.
