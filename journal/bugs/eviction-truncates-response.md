# A full table of connections cut a response short

**Found by** the load generator, once in a surge of 4.4 million reads at the archive's size: a healthy gateway closed a response of 182 kB in its body.

**Cause.** Inferred from the orderly close, and reproduced in a test. The search for an idle connection and its close were two steps. A request that began between them had its first bytes sent. Likewise, a request of net/http or HTTP/2 counted as finished before its buffered last bytes were written, and a response in the kernel's send queue did not count at all.

**Fix.** A connection is marked as evicted under the mutex with which a request begins, and then serves nothing. A request ends after its last write. A connection with unacknowledged bytes stays while it could still meet the minimum rate.

**Tests.** `TestEvictedConnectionBeginsNoResponse`, `TestConnectionIsNotEvictedBeforeItsLastBytes` and `TestConnectionWithBytesOnTheirWayIsNotReplaced`.

**Cost.** Clients that leave responses unread keep their connections for a minute. If they have all of them, new connections are closed meanwhile.
