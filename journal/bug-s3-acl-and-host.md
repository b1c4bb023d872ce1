# The S3 endpoint accepted a false ACL, and misread virtual-hosted requests

**ACL.** `x-amz-acl: private` was accepted in a public bucket, whose objects anyone can read, while `public-read` was refused there. Each is now compared with the bucket's settings.
Storing ACLs would have put a second access rule into every anonymous read. `TestCannedACLIsAcceptedOnlyIfTrue` covers it.

**Host.** A request for `photos/a.jpg` at `family.s3.example.org` addressed the bucket `photos`, and `GET /` listed all buckets. Both styles have equally valid signatures, so only the endpoint's name tells them apart.

| Option | Verdict |
| --- | --- |
| Only `--s3-domain` | The default would stay wrong. |
| Serve any host that starts with a bucket's name | Creating the bucket `archive` would silently redirect every path-style request to `archive.example.org`. |
| Take the domain from a wildcard certificate | `*.example.org` commonly covers a path-style `s3.example.org`. |
| `--s3-domain`, and refuse an unknown host that starts with another bucket than the path | Chosen. The error names both values of the flag. |

Without the flag, two virtual-hosted requests are still taken for path-style: one whose key starts with its own bucket's name, and one to a bucket that does not exist or that its client cannot use.
They equal the path-style requests that such hosts have always been sent. `TestVirtualHostedRequestIsServedOrRefused` covers those and the other cases.
