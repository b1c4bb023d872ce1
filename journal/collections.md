# Search, the change feed, and names that look equal

## Search

| Option | Cost | Result |
| --- | --- | --- |
| Filter a listing in the client | Every record crosses two connections, 1,000 a request: 200,000 requests for 200 million names | Rejected |
| An index of name fragments and dates | Several more writes for each upload | Rejected, because searches are rare |
| Filter in each shard's leader | A request examines 50,000 keys of each shard, or runs for 200 ms | Chosen. [The rates](#rate-of-a-search) give about 45 s for a pattern over 200 million names in four shards (computed, not measured). |

Patterns use `path.Match`, whose time is polynomial. A syntax with alternatives in braces was left out, since any token that may list sends patterns to the leaders.

## Change feed

The Raft log is compacted, and retained versions miss creations, purges and buckets without retention. So each shard writes a numbered entry in the batch of each change. There is no order
across shards, which would need a shared counter; a key has one shard, so its changes are ordered.

A cursor has one number for each shard. It is encrypted, because the numbers would tell a token with one prefix how much changes elsewhere. A restored shard reuses numbers, so a check of their range
misses a restore once the shard has caught up. The cursor therefore also has the shards' rollback times. The test restores a backup and then writes past the cursor.

The sweep trims the feed with one range delete, so a change costs one write and no tombstone. In a profile of 5,000 small uploads, building that entry took 0.3% of the coordinators' CPU time, the name index and usage 1.5%, and the checks for a takedown 1.5%. All insertions into memtables together took 2.8%. No build without them was timed.

## Names that look equal

| Option | Result |
| --- | --- |
| Normalize every key in the gateway | S3 keys are bytes. A client would list other names than it wrote, and stored NFD keys would become unreachable. |
| Normalize in `put` | The first rerun from a Mac would store each accented file again under a second key. |
| Give a new name the stored spelling of an equivalent key or directory | Chosen. No stored key changes, and an ASCII name costs no request. |

Sources are not respelled: a repeated `rm` would delete the look-alike of the key that its first run deleted. The message names the other spelling instead.

## Rate of a search

`--sha256` uses an index. Other searches examine every key under the prefix, in all shards at once, on at most one core for each shard.
A shard examines 1.1 to 1.2 million keys a second for a pattern, and 0.5 to 0.6 million for a date
(`BenchmarkSearchWithoutMatches`: a million keys in the page cache, three runs on a busy AMD EPYC).
