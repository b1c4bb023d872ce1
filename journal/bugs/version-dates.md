# Dates of versions misled caches and `aws s3 sync`

**Found by** model testers of histories, of earlier leads and of the clients.

**Symptoms.** After an election, changed content got 304, and a version was dated before the one that it replaced. A file that was edited during its multipart
upload was never uploaded again by `aws s3 sync`.

**Causes.** Only the leader's memory had the date of a deleted version, and nothing ordered the dates that gateways chose. An object was dated by the end of its
upload, which is after the edit; S3 dates a multipart object by its start.

**Fix.** The gateway proposes the start of the request or of the multipart upload. The state machine raises that above every earlier version of the key, and marks a
shared second. It knows deleted versions from its change log for an hour, and from the upload's record beyond that. A single request is therefore dated at most 30
minutes before its commit.

**Tests.** `TestVersionIsDatedAfterEveryEarlierOne` in `internal/catalog`, and `TestMultipartObjectIsDatedByItsStart` in `internal/e2e/namechanges`.

**Cost.** A delete scans its key's multipart uploads. A date from a gateway whose clock is ahead also dates the key's later versions, until that time has come.
