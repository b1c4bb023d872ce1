# Behind a proxy, `get` did not stop when the archive was unreachable

**Found by** a model tester of the clients. With every gateway killed behind HAProxy, all 3,000 files failed one by one.

**Cause.** Any HTTP error counted as a gateway's verdict on one file.

**Fix.** A response without an error code is a proxy's, and its 5xx, 408 or 429 counts as an outage, like a failed connection.

**Test.** `TestOnlyAnOutageStopsBatch`.

**Cost.** A batch also stops if a proxy fails 32 files in a row for a reason of their own.
