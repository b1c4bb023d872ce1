# A catching-up coordinator and a refill gave misleading messages

**Found by** a model tester, on a catalog of 200 million records.

**A coordinator that fetched a snapshot "lacks 4294982043 entries".** An imported or restored log starts 2^32 indexes after its origin, and the health check subtracted the empty replica's index from the leader's. It now says that the replica needs a snapshot.

**`log-stores refill` said "start a gateway" while it filled the running stores,** several times a second. A store joins a group only once it has the snapshot, so the group had none, and the message listed the groups that were left.
The status now asks for a gateway only if no store announces itself, and the command prints how many groups the stores have.
