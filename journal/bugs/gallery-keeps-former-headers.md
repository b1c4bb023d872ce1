# The nginx example kept an object's former headers

**Found by** a model tester of the clients. After a replacement with equal content, the proxy served the former type, metadata and `Cache-Control` long after `max-age`.

**Cause.** The ETag is the content's MD5, as in S3, so a revalidation got 304, on which nginx renews its stored headers.

**Fix.** The example does not revalidate. Revalidation by date alone was rejected: it would miss a replacement within the same second.

**Test.** `TestNginxExample`.

**Cost.** The proxy fetches a requested object again from a gateway once in each `max-age`. A [later fix](proxy-joins-versions.md) removed the cache.
