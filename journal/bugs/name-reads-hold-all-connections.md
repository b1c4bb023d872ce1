# Reads by name held all connections in a catalog outage

**Found by** a model tester. With two of three coordinators down and 300 reads by name a second on a port of 1,638 connections, 27 to 35% of the reads by hash and up to 37% of the health checks failed.

**Cause.** Each lookup of a name waited 10 s for a leader, with its client's connection, and nothing bounded their number. Anonymous and cross-origin requests waited for the list of public buckets in the same way.

**Fix.** Waiting lookups share half of a port's connections, and those of one shard leave room for the others. Once a shard has answered none for 5 s, only 16 wait, and the others get 503 at once. The first answer ends that.

The lease's `HasFailed` was the suggested signal. It is set at once when a sole coordinator restarts, so reads during the following election would have failed instead of waiting.

**Tests.** `TestLookupsInAnOutageAreRefusedAtOnce` and `TestLookupsWaitForAnElection`.

**Cost.** A mutex and two atomic additions for each lookup. An election of over 5 s fails reads that would have been answered late.
