# Behind nginx, `rm` deleted another key

**Found by** a model tester of the clients. `get` of `1998//a.jpg` returned `1998/a.jpg`, and `rm` deleted it, both with exit code 0.

**Cause.** If `proxy_pass` has a URI, nginx decodes the path, merges its slashes and removes dot segments. The key was only in the path. The example `gallery.conf` had that setting.

**Fix.** The Go client repeats the path in `Holdfast-Path`, and a gateway refuses a request whose path differs. `gallery.conf` passes `$request_uri`. An S3 signature already covers the path.

**Rejected.** Using the header's path instead of refusing: it would bypass a proxy's access rules for paths.

**Tests.** `TestProxyThatNormalizesPathsSelectsNoOtherKey` and `TestNginxExample`.

**Cost.** One more header. Such keys get 400 behind such a proxy. For other programs without the header no fix exists, because the gateway receives a valid request for the other key.
