# Behind the HAProxy example, a cancelled upload replaced a later one

**Found by** a model tester of the clients. `rclone copyto` was interrupted while the gateway wrote to slow peers, and a second upload to that key succeeded. Seconds later the key had the first one's content,
and without retention the second was gone. The aws CLI and curl showed the same: 6 of 6 through the proxy, and none without it.

**Cause.** The shard saw that a later change had overtaken the first, and the gateway probed its client's socket. That socket was HAProxy's, which by default waits for a response after its client has left.

**Fix.** Each of two changes suffices for the tester's script. The second needs `X-Forwarded-For`, which the example's S3 port at first omitted for clients on its own host (`TestHAProxyNamesEveryClient`).

- The example has `option abortonclose`, and the manual asks the same of other proxies.
- A request with a proxy's header is no longer probed when a later change has overtaken it. It gets 503. Only the client itself can repeat it, so that is a proof which passes through any proxy.

**Rejected.** Answering 200 without an effect would order the two writes by the gateways' clocks, and lose an acknowledged write when one is ahead. Refusing every overtaken change, also without a proxy, fails concurrent writers that a probe can serve.

**A request overtook itself.** A delete was dated by its own start, so in one `DeleteObjects` the delete of a key overtook those of its versions. That cost a probe each, and would now have been a refusal.
A delete is dated by its request's last byte instead.

**Tests.** `TestHAProxyPassesDisconnectToGateway`, `TestOvertakenChangeFromProxyKeepsLaterUpload` and `TestRequestFromProxyDeletesManyVersionsOfOneKey`.

**Other changes.** Deletes, copies and completions waited in a paused gateway while their clients left and uploaded at another. Without `abortonclose` and the header, all 18 S3 requests undid that upload. With `abortonclose`, none of them did, nor any of 6 deletes of the HTTP API.

**Cost.** Through a proxy, a change gets 503 if another of its key began over 250 ms later and committed first, or came from a gateway whose clock is that far ahead. HAProxy now also ends the request of a client that only closes its sending side, as a gateway does.

**What needs the proxy's help.** A proxy without such a header, one that shares an HTTP/2 connection among clients, a change of a bucket and a delete by hash still rely on the disconnect.
