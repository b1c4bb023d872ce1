# A graceful stop cut downloads short

**Found by** model testers of the gateway and of the code's assumptions.

**Symptom.** After SIGTERM, a slow client got 0.8 of 3 MB over HTTP/2, 6 to 9 of 12 MB behind the shipped HAProxy, and 8.4 of 10 MB through another gateway. HTTP/2's idle
timeout did the same without a signal. Over HTTP/1.0, a backup that failed ended like a complete one.

**Cause.** A response counted as finished when its handler had written it to the socket, which holds megabytes.

| Path | What discarded the rest | Fix |
| --- | --- | --- |
| HTTP/2 | The socket closed 1 s after GOAWAY, so the client's next WINDOW_UPDATE drew a reset. | A PING follows the last response. The socket closes after its acknowledgement, or when a client at the minimum rate would have read everything. |
| HAProxy | The ports closed, its checks were refused, and `shutdown-sessions` ended the streams. | Every HTTP/1 connection closes through one function, which keeps a half-closed duplicate of the socket until the response has arrived. A stop drains the connections before it closes the ports. That replaces its count of running handlers. |
| Another gateway | The proxy took the exited gateway for silent, although it waited only for its own client. | Only time in a read of the body counts as silence. The download page is also streamed now, instead of being buffered. |
| HTTP/1.0 | A response without a length ends with its connection, and an abort closed that in order. | While such a handler runs, any end of the connection is a reset, even that of the process. HAProxy hides a reset, so a backup now [needs HTTP/1.1 or a client that verifies it](backup-without-length.md). |

**Rejected.** Waiting for every client's close makes each stop take two minutes beside an idle Python client, which never reads its socket. An empty send queue alone is not enough, because
a proxy's kernel acknowledges megabytes that the proxy has not read. So only a connection with `X-Forwarded-For` waits for the close. Refusing HTTP/1.0 would break backups through nginx's defaults.

**Tests.** `TestResponseInSocketOutlastsDrainAndIdleTimeout` and `TestAbortedResponseToHTTP10DoesNotLookComplete` in `httpserver`. `TestWaitForSlowClientIsNoSilence`,
`TestDownloadPageIsStreamed` and `TestSlowClientOutlastsStopsAndIdleTimeout` in `readproxy`. `TestStoppingGatewayFinishesSlowDownloadBehindHAProxy` and `TestSlowClientOutlastsIdleTimeoutsBehindHAProxy` in `internal/e2e/failover`.

**Cost.** One system call at the end of each HTTP/1 connection, and about ten more if bytes are still on their way. An idle HTTP/2 client that reads nothing can delay a stop by up to two minutes.
The send queue is known only on Linux.
