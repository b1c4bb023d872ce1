# Date conditions miss an overwrite that began before their date

**Found by** a model tester. `curl -o` fetched the earlier version during an overwrite of 7 s. Afterwards `curl -z` got 304, and `If-Unmodified-Since` passed. A client that returns the ETag or `Last-Modified` is not affected.

**Cause.** A version is [dated by the start of its upload](bug-version-dates.md), and the conditions have no time of its commit.

**Open.** No fix was tried. Left to try: store the commit's time too, and compare with that any date other than `Last-Modified` itself.

**Test.** `TestDateDuringOverwritePrecedesNewVersion`, expected to fail.
