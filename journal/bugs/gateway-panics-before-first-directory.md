# A new gateway crashed if its first directory took over a second

**Found by** the cluster tests, on an overloaded machine.

**Cause.** The timer that asks other gateways for a newer directory did not check that the gateway had one.

**Fix.** It does nothing until then. **Test.** `TestOutageBeforeFirstDirectoryAsksNoGateway`. **Cost.** None.
