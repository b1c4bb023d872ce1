# The nginx example joined two versions in one download

**Found by** a model tester of the clients. After an overwrite, and within `max-age`, wget lost its connection once, and exited with 0 with the old object's start and the new one's end.

**Cause.** `gallery.conf` answered whole objects from its cache and every range from the gateways, and wget resumes without `If-Range`.

**First fix.** `proxy_cache_max_range_offset 0` served a cached object's ranges from the cache. A second model tester then started a download in ranges after an overwrite, and got old bytes until the entry expired, and new ones afterwards.

**Fix.** The example has no cache. Any entry that outlasts an overwrite changes the served version at a later time. Caching only `immutable` objects was rejected, because those can be overwritten too.

**Test.** `TestNginxExample` fails with both earlier configurations. It now expects the new version where it expected cache hits.

**Cost.** Every request reaches a gateway and its caches, and none is served while the gateways are down. The throughput was not measured.

**Limit.** As with any HTTP server, a client without `If-Range` joins two versions if the overwrite is between its requests.
