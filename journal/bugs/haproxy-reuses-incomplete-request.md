# Behind HAProxy, a refused upload swallowed another client's request

**Found by** a model tester of the clients.

**Symptom.** A gateway refused `curl -T` before its body, for a quota or a wrong token. Of 40 valid requests that other clients sent next, 9 hung or got 400.

**Cause.** Over HTTP/2, curl ends its stream after a refusal, short of `Content-Length`. HAProxy 2.6 takes that request for complete, and reuses its connection to the example's second stage.
That stage still discards the declared body, so it dropped the start of the next request, and parsed the rest as one. Any early response did it, also that to a `GET` with a body. No token was needed.
A reset or a closed connection did not, and neither did a body without a length.

**Fix.** The second stage closes the connection after every request with a body. Its own connections to the gateways were not affected in 18 combinations of method, length and ending.
Both ports also announce their close after a refused upload. Without that, boto3's next request failed in 10 of 10 cases when it had no retries, and a second model tester's `put --overwrite --attempts 1` in 47 of 80.

**Rejected.** `http-reuse never` still lets one client's connection reuse its own. Closing after every request would cost a TLS handshake with a gateway for every read.

**Tests.** `TestHAProxyTakesNoRequestForRestOfRefusedBody` and `TestHAProxyAnnouncesCloseAfterRefusedUpload` in `internal/e2e/failover`. Both fail with the earlier configuration.

**Cost.** By HAProxy's default rule of reuse, the request after one with a body opens a new connection to its gateway, with a TLS handshake: 214 connections for 200 small uploads, instead of 16. The time was not measured.
`http-reuse always` would avoid that, but would let clients share connections to the gateways, which is the kind of risk that this bug had.
