# A connected peer did not serve its intact copies

**Found by** a model tester of the peer, with a read-only disk, a drive that was mounted after the start, and a pack that was moved away and put back.

**Cause.** Packs were opened only for writing, and a start needed writes. The peer recognised its directory by the key, which a second enrolment on the empty mount
point had changed. The store looked for deleted packs, but not for returned ones. A pack with an unreadable index block served nothing, and a search omitted copies that had one damaged chunk. A gateway searched the peers only after a stale lookup, although the
catalog omits a returned holder until its copies are read back.

**Fix.** A file that cannot be opened for writing is opened for reading, and a read-only peer stays online without accepting copies, so it is also a source for repairs.
A peer changes to any identity of its cluster that appears. The store finds returned packs, and serves a pack with an unreadable index from its index copy.
`Locate` lists damaged copies too, and every read that fails on all holders searches the online peers.

A second model tester broke the first version of the fix: one bad sector took a read-only peer offline, a disk that was writable again accepted nothing while idle, the second late
mount was ignored, and a search gave up on a holder that needed over 5 s for one chunk. `TestUnreadableReadOnlyDiskIsFailing` and `TestSearchWaitsForSlowSoleHolder` come from that.
A third found that later reads then waited for the slow holder although a fast one had connected. The search now repeats every 5 s while a check runs (`TestSearchThatWaitsForSlowHolderFindsReturningOne`).

**Tests.** `TestPeerStartsAndServesOnReadOnlyDisk`, `TestReadOnlyDiskServesItsReadableCopies`, `TestDriveThatIsMountedAfterStartIsUsed`, `TestReturnedPackIsFound`,
`TestLocateListsPartlyDamagedCopy`, `TestFailedReadFindsHolderThatCatalogLacks` and `TestPackWithUnreadableIndexServesItsCopies`.

**Cost.** A read of an unreachable file asks every online peer, within the existing rate limit, and can answer 503 later by a search and one more fetch.
A read-only peer's copies count toward `floor`, and its removals wait until it is writable. Copies that a peer took before its drive was mounted are hidden by the mount, and stop counting.
