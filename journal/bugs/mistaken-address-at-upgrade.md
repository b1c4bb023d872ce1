# A mistaken address at the first start after an upgrade was kept

**Found by** a model tester of [the address file](advertised-address-erases-catalog.md).

**How it showed.** A coordinator first started on this release with another member's address. It recorded that, and then refused its own until the file was removed.

**Cause.** A directory of an earlier release shows its groups' members, but not its owner. The file recorded a guess as a fact.

**Fix.** The file marks such an address as inferred, and any member's address may replace it. An address that is no member's is still refused, so no replica deletes itself.

**Test.** `testMistakenAddressAtUpgrade` in `internal/consensus`, which had asserted the refusal.

**Cost.** A copy of an upgraded directory can start as another member. The survey treats it as an old disk.
