# The proxy examples ended transfers that a gateway allows

**Found by** a model tester of the clients, as leads.

| Timeout | What it ended | Now |
| --- | --- | --- |
| HAProxy's `timeout client` of 2 minutes, and nginx's `send_timeout` of 1 | A download above the minimum rate. A socket becomes writable only when a third of its megabytes have drained. | 17 minutes, just over `httpbody.MaxWriteTimeout` |
| HAProxy's idle timeout, which defaults to the 15 s for a header | A response that was still in the socket. Over HTTP/2, the client's next WINDOW_UPDATE draws a reset. | The same |
| `timeout server` and `proxy_read_timeout` of 15 minutes | A download whose verification, or an upload whose storing, takes longer. | 24 days, about the most that they accept. The health check detects a hung gateway. |

**Reproduced** with a mock gateway on loopback with an MTU of 1,500, and curl whose output was read slowly. nginx cut 30 MB short at 72 and 128 kbit/s. HAProxy cut 1.5 MB short at 72 kbit/s over HTTP/1.1, but not 30 MB in 330 s, so its `timeout client` was raised by calculation.
With the new timeouts, all of those downloads were whole.

**Rejected.** Small socket buffers would permit short timeouts, but limit distant clients' throughput.

**Tests.** `TestSlowClientOutlastsIdleTimeoutsBehindHAProxy` and `TestExamplesAllowEveryTransferThatGatewayAllows`.

**Cost.** A proxy keeps an idle or stalled client's connection for 17 minutes. A request that hangs in a healthy gateway waits until its client leaves.
