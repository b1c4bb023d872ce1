# A paused HTTP/2 reader's responses were reset within the stall timeout

**Found by** a model tester. A client paused for 20 seconds while others used up the budget of requests, and 20 to 28 of its 40 responses were reset after their header.

**Cause.** The [fix for clients that never read](silent-http2-clients-take-the-budget.md) took a connection for too slow once the credit for its sent bytes had passed, 7.5 seconds for a default window. It omitted the stall timeout. That credit also passes while the handlers have nothing to send.

**Fix.** A response that has begun is replaced only 30 seconds after that credit, and only while the client's window or a write of over 30 seconds blocks it. Streams without a header go first.

**Test.** `TestOnlyStalledReadsAreReplaced`, now with the real deadlines.

**Cost.** One reading of the clock for each write. For their first 30 seconds, clients that never read cannot be told from paused ones, which caused [the next bug](paused-http2-clients-keep-the-budget.md). A client that sends pings renews its credit, so only its streams' own timeouts end them.
