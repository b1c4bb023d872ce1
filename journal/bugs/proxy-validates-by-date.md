# The nginx example answered 304 and 206 for a replaced version's date

**Found by** a model tester of the clients, with two versions that had one `Last-Modified`.

**Cause.** nginx evaluates the conditions of a cacheable response itself, and does not know that an earlier version had that date.

**Fix.** The example [has no cache](proxy-joins-versions.md), so the gateway evaluates them. The tester's script passes, and `TestNginxExample` fails with a cache.
