# A delete did not await a gateway that was replaced at its address

**Found by** a model tester. A hung gateway resumed, cut off, and served a file whose delete had answered 204.

**Cause.** A registration overwrote an incarnation that had recorded no stop, since a replacement looked like a restart.

**Fix.** An incarnation names its locked directory and its listener. A successor that holds either proves that it has ended. Otherwise it stays on record, and deletes by hash and revocations are pending until it returns or the operator confirms its end. Refusing the replacement was rejected, because that would also stop its uploads.

A request for a confirmation names the awaited resources, so a replacement that has yet to register refuses it. Two cases remain: a replacement on a clone of the disk, and of a process that registered before catalog version 5.

**Test.** `TestReplacedGatewayIsAwaitedUnlessSuccessorHasItsResources`, `TestDeleteAwaitsGatewayThatWasReplacedAtItsAddress` and `TestResourcesFollowDirectoryAndListener`.

**Cost.** After a crash, a gateway that returns with both a new disk and a new kernel or container needs `gateways remove --confirm-stopped`.

**What remains.** `TestGatewayThatIsReplacedOnCloneOfItsDiskIsAwaited` is an expected failure. A clone on another machine registers exactly what the same machine does after a reboot: the same directory, and a new listener. Awaiting both would keep deletes pending after every crash of a host.
