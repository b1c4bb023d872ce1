# Credentials of least privilege

## Problem

A donor needed a token that could read its whole bucket, and every nightly job needed the cluster key. The checks were five methods that each handler combined.

## One function

`Credential.Allows` takes a set of actions and a resource. Each HTTP route declares both, and an S3 operation that is not named needs its whole key or bucket, so a new one is refused by default.
The name store checks again for what only it knows: the source of a copy, and whether a put replaces something. A table of routes against twelve credentials runs on a real cluster.

A prefix ends at a slash, because `smith` would otherwise cover `smithson`. It also covers the key without that slash: the commands and rclone look that up before they list.
A listing above the prefix is refused, as in S3. Filtering it would make a page's cost depend on keys that the client cannot see.

Takedowns use the permission to purge. A credential of the whole cluster that has it can destroy any content already, so a further flag would protect nothing.

## Quotas

A bucket's keys are in every shard, so no one state machine knows its size.

| Option | Why not |
| --- | --- |
| Give each shard a share | One large file exceeds a share while the bucket is nearly empty. |
| Let each gateway use a cached sum, and a share of the space left | A client that alternates between gateways, as the Go client does, passes the quota without any concurrency. |
| Commit a reservation, read all shards, and then commit the name | Exact, but a further Raft entry for each write, and reservations that must expire. |
| Read all shards for each write, and add this gateway's writes in progress | Chosen. Concurrent reads share calls, and buckets without a quota pay nothing. |

A write in progress may be in the counters already, so adding it refuses writes that fit. A write that seems too large therefore waits for the earlier ones, and reads again.

## Jobs

| Option | Why not |
| --- | --- |
| A certificate with fewer rights for the servers' protocol | Every method would need a second authorization, and the jobs a route to the coordinators. |
| Relay allowed methods through the gateway | Little code, but the internal messages become a public API, and a backup's records would reach the token in plain. |
| The gateway runs the job | Chosen. It has the key already. A job ends with its gateway, which a run with the cluster file does not. |

Because the backup is encrypted where the key is, a symmetric key suffices. Its checksum is plain, so that the job can detect a truncated download without that key.
The spool uses counter mode without authentication: its key never leaves the process, and the existing checksums of the plain blocks detect damage.
It took 13% of the gateway's CPU time in one profiled upload of 150 MB to eight holders, and nothing for photos of 3 MB, which stay in memory.

## Quotas and equal content

| Rule for an S3 write of a key's own content | Result |
| --- | --- |
| It is free | The write retains a version, so six puts of 400 kB filled a 1 MB bucket with 2.4 MB. Found by a model tester. |
| It adds no version in a bucket with a quota | Two puts had one version ID, so a client that deletes its previous version purged its only object. Found by the same tester. |
| It is charged, and a refused one asks the shard for an earlier attempt with its request key | Chosen. `TestEqualContentCannotPassQuota` covers both failures, and the retry. |

## Quotas at several gateways

A gateway counts only its own writes in progress, so each could take all the space that was left.

| Option | Verdict |
| --- | --- |
| Reserve in the catalog before each write | Exact, but a further commit for each write, and a crashed gateway's reservation lasts until the sweep. |
| Reserve in one leader's memory | A further round trip, and as inexact as before at each failover. |
| Give each gateway its share of the free space | No bound: the others fill the bucket while one holds its share. |
| At most 256 MiB, or one write, in progress at a gateway | The first choice. With 64 gateways that is 16 GiB or more, and the writes overlap for as long as their uploads to peers take. |
| Check again between the upload and the commit of its name, with one write, or the gateway's share of 1% of the quota, in that step | Chosen. It needs no message. Writes overlap only for a commit, and large uploads no longer wait for each other. It costs one more read of the counters. |

The checker's rule `quota` sends bursts of puts to one gateway or to all, and allows one object for each further gateway. It finds each of three planted bugs: concurrent writes or retained versions that do not count, and a last object that is refused.
Its albums now also purge in bulk and compare the retained versions, which finds a purge that retains, and one that is applied again when it is repeated.
