# A planted bug had no effect

**Found by** `make check-planted-bugs`: `CachedDirectoryIsTrusted` caused no violation.

**Cause.** It removed only the servers' confirmation of a gateway's directory. The gateway still awaited its peers, and took the revocation from them.

**Fix.** It removes those two steps too, and the unchanged script then breaks the rule `credential`. The product is unchanged.
