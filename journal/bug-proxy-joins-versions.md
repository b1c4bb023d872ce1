# The nginx example joined two versions in one download

**Found by** a model tester of the clients. After an overwrite, and within `max-age`, wget lost its connection once, and exited with 0 with the old object's start and the new one's end.

**Cause.** `gallery.conf` answered whole objects from its cache and every range from the gateways, and wget resumes without `If-Range`.

**Fix.** `proxy_cache_max_range_offset 0` replaces the map: a range bypasses the cache only if the object is not in it. **Test.** `TestNginxExample`.

**Limit.** As with any HTTP server, a client that resumes without `If-Range` still joins two versions if the served one changes between its requests, here when the entry expires.
A second model tester showed that for a download in ranges that began after the overwrite, which the former configuration served from one version. The fix stays: the version now changes at one
instant, where two versions used to be served side by side for all of `max-age`.
