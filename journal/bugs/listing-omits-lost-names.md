# A listing called lost names absent

**Found by** a model tester of the core, with three old coordinator disks.

**Symptom.** After a rollback a lost name got 503, but the listing answered 200 without it, and `get` of the prefix exited with 0. A mirror would have deleted its copy.

**Cause.** Only reads of single names asked whether the shard may have lost some.

**Fix.** Listings of objects, uploads, parts and buckets ask too, and so does the check that a bucket is empty. `put` opts out, because it takes no absence for a fact.

**Test.** `TestRestartedGatewayRevealsLostName`.

**Cost.** Listings get 503 whenever absent names do: until the witnesses have confirmed a restarted catalog, and from a rollback until `recover`.
