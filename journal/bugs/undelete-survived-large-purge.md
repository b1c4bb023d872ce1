# An undelete brought back a version of a large purge

**Found by** a model tester. The purge of a key with 300 versions got 204, an undelete that began after its effect got 200, and the key ended with its 42nd version, in 16 of 16 races.

**Cause.** One command purges the object and 256 versions, and the gateway purges the rest. In between, the shard did not know that those were purged.

**Fix.** The key's record of recent changes has the highest such ID. Neither an undelete nor the removal of a later version makes a version up to it the object. The tester's script then had 404 in 8 of 8 races.

**Test.** `TestVersionsOfUnfinishedPurgeBecomeNoObject` fails without the fix.

**Cost.** An undelete of such a version gets 503 while the shard still has it. If the purge is interrupted and not repeated, that lasts one to two hours, after which its versions are ordinary ones again.
By the code, listings, and reads and S3 copies by version ID, still find those versions until the purge has reached them.
