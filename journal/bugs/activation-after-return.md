# A repair activated its copy at `floor`, or past the limit

**Found by** a model tester.

**How it showed.** The commit of an activation stalled, and the absent holder returned meanwhile. The new copy appeared 8 s later. Seeds 2 and 15 of `make check` had shown such copies.

**Cause.** The checks preceded the commit, and the request to the peer could arrive at any later time.

**Fix.** The last check follows all commits and the request of a fencing token. The peer refuses an activation whose token is over 20 s old; one of an earlier release ignores the token.
A repair to an existing holder is not staged, so its batch is checked each second, and starts again without the files that are back at `floor`.

**Tests.** `TestRepairActivatesNoCopyAfterHolderReturnedDuringCommit`, `TestDelayedActivationMakesNoCopy`, `TestRepairToActiveHolderOmitsFileThatReturnsToFloor`, `TestActivationWithExpiredTokenIsRefused`.

**Cost.** One round trip for each activation, and a field in the request.
