# The HAProxy example refused or repeated requests

**Found by** a model tester of the clients, with HAProxy 2.6.

| How it showed | Cause | Fix | Cost |
| --- | --- | --- | --- |
| With one gateway's disk full, the same 6 of 15 large uploads got 503 at each of 5 attempts. | The hash that sends a retry to its first attempt's gateway also did so after a refusal. | A table counts each upload's 503s, and the count is part of the hash. The tester's 15 uploads were stored after three attempts. | With three gateways, a third of the retries still draw the one that refused. |
| An object with 88 or more metadata entries got 502. | HAProxy accepts 101 header fields by default. | `tune.http.maxhdr 1024` | None measured |
| After a gateway's crash, `rclone copy` reconnected without end. | HAProxy ends the running HTTP/2 streams with `REFUSED_STREAM`, which says that they were not processed. rclone repeats them with a consumed body. | The S3 port offers only HTTP/1.1, as Amazon S3 does. | Browsers open more connections to that port. |

The HTTP API's port keeps HTTP/2, so a client there can still repeat such a change by itself. An [idempotency key](../../docs/http-api.md#retries) makes that harmless.

**Test.** `TestHAProxyMovesRefusedUploadAndPassesManyHeaderFields`, which also checks the S3 port's protocol.
