# A removed gateway is registered again without current tombstones

**Found by** a model tester, on real processes, in two ways.

**How it showed.** A removed gateway served a deleted file from a holder that had missed the delete, while the shard had no majority and the gateway that confirmed the delete was down. Each way showed in 2 of 2 runs:

1. The gateway started while the root group had no leader, and was paused for 3.5 s. The delete answered 204 during the pause, and the registration committed afterwards.
2. The coordinators started from old disks, two stopped gateways were removed, and the delete answered 204. The first gateway started and answered 503. The second then started and answered 200.

**Cause.** Nothing tied the load of the tombstones to the commit of the registration, and deletes await only registered gateways.

1. The gateway invalidated its tombstones before `AddGateway`, and could load them again while it was still unregistered.
2. The first gateway's `MergeDirectory` registered the second, which never saw a directory without itself and so invalidated nothing.

**Fix.** The root group gives each registration an ID, whoever requests it. A gateway stores a load mark for each shard whose load began and ended under one ID, and reads without the catalog only with a current mark.
That replaces the mark of damage, and also covers [an empty disk and a new address](removed-gateway-registers-again.md). A registration that only a local merge after a restore shows gives no mark.

A copy from a gateway with a current mark counts as a load, so that a gateway can be replaced during an outage. That copy could precede the source's confirmation of a delete, so a delete reads the directory again after its confirmations.

**Tests.** `TestDeleteBetweenTombstoneLoadAndRegistrationIsNotMissed` shows the first way. `TestGatewayThatMergeRegistersServesNoDeletedFile` shows the second on real processes, with a merge that the test sends.
Also `TestStartAfterMissedDeleteServesNoDeletedFile`, `TestEachRegistrationGetsNewID` and `TestDeleteAwaitsGatewayThatRegistersDuringItsConfirmations`.

**Cost.** A delete by hash makes a second read of the root group. A new, emptied or just upgraded gateway serves nothing without the catalog until its first load.
