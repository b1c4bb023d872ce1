# One client of a proxy took the connections of all others

**Found by** a model tester of the clients. While one address kept 600 slow reads running through HAProxy, 41 of another's 48 cached reads got 503.

**Cause.** The table of connections identified a client by its socket's address, whereas admission uses `X-Forwarded-For`.

**Fix.** A connection is charged to the client of the request that makes it busy, which `admission.WithForwardedClient` identifies. Its buffers for TLS records are too.

**Test.** `TestClientsOfOneProxyHaveSeparateSharesOfConnections`.

**Cost.** A proxied request's header is parsed twice.
