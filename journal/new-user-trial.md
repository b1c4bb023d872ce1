# Following the docs as a new user

## Problem

The tests use the commands as they were designed. A run from a fresh clone, which followed the docs literally as archivist, volunteer
and operator on loopback and made ordinary mistakes, found cases that no test had.

| Finding | Options | Choice |
| --- | --- | --- |
| `mv manual/v1/cli.md cli2.md` created a bucket `cli2.md` and moved the file into it. | Resolve a bare word beside the source; never create a bucket in `cp` and `mv`; refuse only a bare word that is no bucket | The last. With the first, a command's meaning depends on which buckets exist. The second breaks `cp x other/y`. |
| `curl -X PUT -F` of 20,000,000 bytes was acknowledged with size 20,000,184. | Parse the form; refuse it | Refuse, since a form can have several files. URL-encoded bodies stay accepted, because `curl --data-binary` declares that type. |
| An invitation saved as UTF-16 was "rejected" by the gateway. | Decode in the peer; decode where files are read | The latter, with `x/text`. The parser's test accepted UTF-16, but the peer sent the undecoded bytes in a protobuf string. Configuration files gained UTF-16 too. |
| The deployment guide's `curl --retry 10` of `/healthz` failed. | Become ready at once without peers; retry for longer | Retry. `Retry-After` makes curl's ten retries last about 10 s, and a gateway waits three heartbeats (15 s) for peers. |
| `aws s3 presign` from version 1 of the CLI gave a link that failed with an empty algorithm name. | Verify version 2 signatures; name the setting | Name the setting. |

## What did not fail

Twenty-five odd file names survived `put` and `get`. No form of a trace's CSV files that has the same content was misread. Backup,
both kinds of restore, `recover`, `fsck`, the replacement of a coordinator, leaving and the reload of a certificate worked as described.
A wrong guess was that traces and tokens with CRLF or a byte order mark would fail.
