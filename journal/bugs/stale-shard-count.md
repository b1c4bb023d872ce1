# A gateway kept the shard count of an earlier restore

**Found by** a model tester of the operator's tools.

**Symptom.** After a second `restore` had corrected `--shards`, half of the files answered 404. Half of the later uploads went to the wrong
shard, and answered 404 from the gateway's restart on.

**Cause.** Every component of a gateway takes the count from its first directory, and no shard checked what belongs to it.

**Fix.** The gateway stops and starts its services, within the process, when a directory has another count. A coordinator refuses to store another
shard's file or name, or to call it absent, which also covers gateways of earlier releases.

**Tests.** `TestGatewayFollowsShardCountOfRestore` in `internal/e2e/recovery`, and `TestOnlyOwningShardAcceptsRequest` in `internal/coordinator`.

**Cost.** Clients and peers reconnect once. Files that the bug has already put in a wrong shard are not moved.
