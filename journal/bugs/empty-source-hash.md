# An empty `source_sha256` skipped its check

**Found by** a model tester, by reading. A script with an unset variable would have moved any content.

**Cause.** The gateway took an empty value for an absent parameter.

**Fix.** A value that is no SHA-256 gets 400. The Go client omits the parameter for a source without a hash. In a bulk request, an empty field still means an absent one.

**Test.** `TestMoveWithEmptySourceHashIsRefused`.

**Cost.** A program on an earlier Go client that builds its source without a hash is refused.
