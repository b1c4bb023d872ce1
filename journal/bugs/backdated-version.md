# Date conditions missed an overwrite that began before their date

**Found by** a model tester. `curl -o` fetched the earlier version during an overwrite of 7 s. Afterwards `curl -z` got 304, and `If-Unmodified-Since` passed. A client that returns the ETag or `Last-Modified` was not affected.

**Cause.** A version is [dated by the start of its upload](version-dates.md), and the conditions had no time of its commit.

**Fix.** The leader puts its clock in the change just before it proposes it, and the record of a version that follows another keeps that time. Any date up to that second counts as modified, except `Last-Modified` itself.

**Tests.** `TestDateDuringOverwritePrecedesNewVersion`, for a replaced and a deleted version, fails without the fix. `TestDateBeforeCommitCountsAsModified` has the boundaries.

**Cost.** One more field in the command, and in the record of an overwrite that spans seconds. A client's own time in the second of such a commit gets 200 or 412, even if it saw the new version.

**What remains.** A client's own time cannot be told from `Last-Modified` in that one second, as with any HTTP server. It also misleads if the download ended after the proposal's second, or the clocks differ.
