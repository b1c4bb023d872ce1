# HTTP/2 clients that never read got other clients' requests refused

**Found by** a model tester. About 70 connections with 250 unread responses each used the 256 MiB for requests, and every other connection then got five requests at a time.

**Cause.** The budget went to whoever came first, until a write timed out.

**Fix.** A request that does not fit resets the newest stalled read of a connection that holds over twice as much. A read is stalled if it waits for its client, and either its header is unsent or its connection is [behind the minimum rate by the stall timeout](paused-http2-reader-is-reset.md). A response that has begun on a timely connection is never reset.

A share for each connection fails when connections arrive one after another, because the first ones take a large share of an empty budget. A share for each address fails behind a proxy.

**Tests.** `TestClientThatNeverReadsGetsNoOtherRequestsRefused` and `TestOnlyStalledReadsAreReplaced`.

**Cost.** Two more uses of the connection's mutex for each write. A connection that has just received many bytes counts as timely until their time at the minimum rate has passed.
