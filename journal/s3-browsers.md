# CORS, forms and default requests

Browsers could not upload or read a link from a script, and sites' default requests got 501.

| Question | Option | Verdict |
| --- | --- | --- |
| Where a gateway finds CORS rules | A read of shard 0 for each request | Anyone could load the coordinators with preflights. |
| | The snapshot of buckets that public reads use | Chosen. Only a request with an `Origin` waits for it, and a change takes the same 2.2 s. Every gateway holds all rules, so a bucket's limit is 16 KiB instead of S3's 64 KB. |
| `Vary: Origin` | Only when a rule matches, as in S3 | A browser answers a script's request with the response that it cached for an `<img>`, which has no CORS headers. |
| | On every response, except the constant `*` of a public bucket | Chosen. It needs no lookup. |
| PostObject | A write path of its own | It would repeat the checks of headers, ACLs, checksums and limits. |
| | Convert the verified fields to the headers of a PutObject | Chosen. The file streams, and its reader ends only after the closing boundary, so a cut form stores nothing. |
| Unknown parameters of a public URL | A list of ignored ones | It missed `t`, `_` and `ver`. Now only the parameters that select an operation on an object count. |

Wrong guesses: the first policy parser decoded `null` as an empty prefix, which matches everything. Uppy's uploads hung in a network namespace with only loopback, because it waits while `navigator.onLine` is false; that was the test's set-up.

`private` in a public bucket stays refused, so PeerTube cannot keep private videos beside public ones. Accepting it would publish them.
Both applications have a setting that sends no ACL, and the manual states what that exposes. Mastodon's source shows that it logs a 501 and completes a suspension, and that it waits only 5 s for a response and never retries.
No SDK for PHP was available.

## What the applications' sources showed

The first version took each application's requests from its storage class alone. Reading the SDKs' sources too found three failures. The applications, kt-paperclip and the SDK for PHP could still not be installed.

| Failure | Options | Chosen |
| --- | --- | --- |
| Omeka's module refused to save its settings. The SDK for PHP removes its signer for the HeadBucket that finds the region, and reads the header of the 403. The test had used a signed request. | | Every answer to a HeadBucket has a region, whether or not the bucket exists. |
| Mastodon stores account archives as `private` in its one public bucket. Without ACLs they were readable at their URLs. | An ACL for each object, which every copy, move, version and cache would have to carry. A second bucket, which Mastodon cannot use. | Private prefixes in the bucket's settings. They are in the snapshot that anonymous reads use already, so `private` is true under `backups/`. |
| Mastodon waits 5 s for a byte and never retries. White space came after 5 s, and `100 Continue` never. | A shorter interval for all clients, which makes more responses start before their result is known | 2 s for the SDK for Ruby, whose HTTP library skips interim responses. |

A suspension in Mastodon and a private video in PeerTube ask for `private` on a key among public ones. They stay refused, with a message that names each application's setting. The status stays 501 instead of S3's `AccessControlListNotSupported`, because Mastodon continues only after a 501.

The first private prefixes failed open in three ways, which a model reviewer found. Closing a bucket while removing its prefixes removed them first. A composed accent did not cover the decomposed keys of a Mac. `/drafts` and `BUCKET/drafts` were accepted and protected nothing.

With peers limited to 100 kB/s and Mastodon's client options, a download of 2.5 MB timed out after 5.0 s on `b350de86`, and now succeeds after 9.2 s.
