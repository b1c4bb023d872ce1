# One silent name server of two kept the catalog down

**Found by** a model tester, whose servers had DNS names. After 5 s of packet loss, no server could dial another until the first name server returned.

**Cause.** A resolver asks the second name server after 5 s. The pool's dial timeout of 3 s included the lookup, and cancelled it each time.

| Option | Result |
| --- | --- |
| A longer timeout | Every dial would take 5 s, and none would work while all name servers are down. It would also delay the verdict on a dead server. |
| A lookup that outlives its dial | The second dial succeeds, but each later one waits again. |
| **That, and the previous answer while a lookup is slow or has failed** | Chosen, as `internal/base/tcpdial`. A dial waits 200 ms for the fresh answer. "No such host" ends the previous one. |

Resolving apart from `net.Dialer` loses its race between IPv4 and IPv6, which volunteers with broken IPv6 need, so the package has that too. An old address is safe, because TLS authenticates the server.

Servers, operators' commands and peers use it. The Go client may import nothing internal, and would send a token to a reassigned address over plain HTTP. Its dial timeout is 12 s instead of 5 s, which passes two silent name servers. Its probes leave a silent gateway sooner.

**Tests.** `TestSlowNameServerDelaysOnlyFirstDial` and `TestDialPassesOverSilentAndRefusingAddresses`.
