# A gateway with a damaged tombstone file served a deleted file

**Found by** a model tester, on real processes. It came with [the peers' confirmation of a disk](gateway-restart-without-servers.md).

**How it showed.** A holder missed two deletes, one bit of the first tombstone flipped, and the gateway started without coordinators. It logged the damage, and served the file.

**Cause.** The peers witness only the last tombstone, and a disk that had it was taken to have the earlier ones.

**Fix.** After any error but a truncated last record, a shard's reads without the catalog get 503 until its leader has supplied the tombstones. Until every shard has, a rewrite of the file keeps one invalid record, so a restart does not forget the damage.

**Test.** `TestDamagedTombstoneFileEndsReadsUntilShardsAreLoaded` in `internal/gateway`.

**Cost.** That 503, also for public reads, and although another gateway may have the lost records.
