# A connected peer did not serve its intact copies

**Found by** a model tester of the peer, with a read-only disk, a drive that was mounted after the start, and a pack that was moved away and put back.

**Cause.** Packs were opened only for writing, and a start needed writes. The peer recognised its directory by the key, which a second enrolment on the empty mount
point had changed. The store looked for deleted packs, but not for returned ones. A pack with an unreadable index block served nothing, and a search omitted copies that had one damaged chunk.

**Fix.** A file that cannot be opened for writing is opened for reading, and a read-only peer stays online without accepting copies, so it is also a source for repairs.
A peer that started without an identity changes to any identity of its cluster that appears. The store finds returned packs, and serves a pack with an unreadable index from its index copy.
`Locate` lists damaged copies too.

**Tests.** `TestPeerStartsAndServesOnReadOnlyDisk`, `TestReadOnlyDiskServesUntilAReadFails`, `TestDriveThatIsMountedAfterStartIsUsed`, `TestReturnedPackIsFound`,
`TestLocateListsPartlyDamagedCopy` and `TestPackWithUnreadableIndexServesItsCopies`.

**Cost.** A read-only peer's copies count toward `floor`, and its removals wait until it is writable. Copies that a peer took before its drive was mounted are hidden by the mount, and stop counting.
