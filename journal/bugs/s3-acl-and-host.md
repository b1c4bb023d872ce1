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

That left two virtual-hosted requests that were taken for path-style: one whose key starts with its own bucket's name, and one to a bucket that does not exist or that its client cannot use.
A `DELETE` of `family/photo` at `absent.s3.example.org` deleted `photo` in `family`.

A path-style request to the endpoint `H` and a virtual-hosted one to the bucket that starts `H` are equal bytes. No rule serves the first and refuses the second for the same `H`, so a rule can only divide the hosts.

| Option | Verdict |
| --- | --- |
| Refuse every unknown host that starts with a valid bucket name | Always right, but stops every path-style client of `files.example.org` behind a proxy or a wildcard certificate, which the releases' manuals allow. |
| The same, except for credentials of earlier releases | An upgraded cluster would keep the bug. |
| Ask DNS whether the parent domain has a wildcard | Split DNS and hosts files defeat it, and clients would choose what the gateway resolves. |
| Learn path-style hosts from requests such as `GET /BUCKET?list-type=2` | Equal requests would get different answers by gateway and by time, and a client that only uploads is never learned. |
| Refuse a valid bucket name before `localhost` or a subdomain, by the public suffix list | Chosen. It needs no catalog, and covers every endpoint name but a bare registered domain. It stops path-style clients only at names such as `files.archive.example.org`, until the flag names that. |

For a bare registered domain the earlier check remains, and so do its two exceptions. They are a stated limit.
`TestVirtualHostedRequestIsServedOrRefused` and `TestVirtualHostedRequestForAbsentBucketAddressesNoOther` cover the hosts.

A model that wrote none of this tried to refute the limit for a host directly under a registered domain, and failed. `archive.example.org/archive/photo` has the same bytes and signature in both styles,
and is a likely path-style address. Refusing it would break those clients at the upgrade, to protect a virtual-hosted client whose other keys already fail.

**The limit is removed.** Never answering wrongly comes before availability, so the first option of the second table is now the only rule: a host under no `--s3-domain` is refused if a valid bucket name precedes any of its dots.
The public suffix list, the lookup of the bucket, and the trust in the advertised host and the certificate's names are gone. Each was a guess: a certificate can list `family.example.org` for virtual-hosted use, and `storage` is both a top-level domain and a container's name.
The cost is one flag at the upgrade, which the error names. `holdfast link` refuses such a host too, instead of returning a URL that fails.
