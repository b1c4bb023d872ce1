# Peers of an earlier release never confirm a restarted gateway

**Found by** a model tester, on real processes. It was a regression of [an earlier fix](coordinator-confirms-old-tombstones.md).

**How it showed.** The servers were upgraded, and the peers were not. The gateway restarted while a shard had no leader, and answered 503 for its files until the leader returned.

**Cause.** A stored load mark needed a quorum of the peers that keep a record, and there were none. It also needed catalog version 3, which only matters for credentials.

**Fix.** A server's confirmation of the directory suffices if a peer has answered that it keeps no record, and the disk lists no peer that still keeps one. It awaits three peers for up to 6 s, and any record that shows an old disk still applies. With a confirmed directory, the peers' quorum counts in every catalog version.

**Tests.** `TestServerConfirmsTombstonesOnlyIfNoQuorumCanExist`. `TestOldDiskWithPeersOfEarlierRelease` shows what remains.

**Cost.** With such peers, an old disk can serve a deleted file, as it did before the earlier fix, until it has copied the delete from another gateway or [a running replica](restarted-gateway-refuses-after-last-replica.md). Nothing else that runs distinguishes that disk from a current one.
