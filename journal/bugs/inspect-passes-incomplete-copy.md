# `peer inspect` passed an incomplete copy of a data directory

**Found by** a model tester. With one pack empty or absent it printed only `intact`, and the manual's next steps deleted the only complete directory. It also exited with 0 for damaged copies, and for a directory without a peer.

**Cause.** It visited only packs, and dropped the records of an index copy whose bytes did not verify.

**Fix.** Those records are reported as damaged. The index copy is read before the pack, so that a running peer cannot make it the newer one. The command prints its result, and then exits with 7 for damage or 3 without an identity. A pack that is absent with its index copy leaves no trace, so the manual compares the two counts.

**Test.** `TestInspectReportsCopiesOfEmptyOrAbsentPack` and `TestInspectFailsUnlessDirectoryIsComplete`.

**Cost.** Scripts see new exit codes.
