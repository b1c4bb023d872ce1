# A cache gave a player's shortened range to curl

**Found by** a model tester of the clients. Behind an nginx that caches ranges, curl and FFmpeg wrote 260 KB of a 5 MB video after a browser's visit, with exit code 0.

**Cause.** Three request headers select a shortened response, which was public and had no `Vary`.

**Fix.** It has `Vary` with those headers, on all three routes. **Test.** `TestShortenedRangeVariesByPlayerHeaders`.

**Cost.** A shared cache stores such a range once for each browser version. One that ignores `Vary` must not cache ranges.
