# A listing hid a read error

**Found by** a model tester, who compared the code with Pebble's documentation.

**Symptom.** With one damaged byte in a table, ListObjectVersions with a delimiter answered 200 with 95 of 300 keys, and `IsTruncated` false.

**Cause.** Every seek clears the error of a `pebble.Iterator`. The listing merges two iterators and took the failed one for finished, and the seek past the next
common prefix erased the error before `Close` could return it. `ListVolumeFiles`, which fills the gateways' location index, and `ReadFeed` also seek more than once.

**Fix.** `pebbleutil.Iterator` keeps its first error and is never valid again. Every scan uses it, and the linter forbids `NewIter` elsewhere.

**Test.** `TestScanOfVersionsReportsEveryReadError` in `internal/coordinator/catalog` fails each read of a table in turn.

**Cost.** One allocation for each scan.
