# CopyObject refused headers of common clients

**Found by** model testers of the clients. Version 2.36 of the aws CLI could not copy or move an object below 8 MiB, and `s3cmd modify` got 501.

**Cause.** A change with an unknown `x-amz-` header is refused. The CLI sends `x-amz-object-annotation-directive`, and s3cmd sends back the response header `X-Holdfast-Sha256`.

**Fix.** The directive is accepted, since objects have no annotations. In CopyObject, the hash is a condition on the source.
A second tester found that s3cmd also sends it in CreateMultipartUpload, above 1 GiB. The upload now keeps it, and its completion verifies it.

**Tests.** `TestCopyOntoItsSourceNeedsAChange` and `TestMultipartUploadChecksItsDeclaredHash`. **Cost.** One more field in an upload's record. An older gateway completes the upload without the check.
