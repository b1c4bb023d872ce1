# An S3 move onto the same key deleted the object

**Found by** two model testers, with `aws s3 mv --recursive s3://b/album s3://b/album/` and `s3cmd mv`. The album was gone, and the exit code was 0.

**Cause.** These clients copy, and then delete the source. CopyObject never compared its source with its destination, and neither did the completion
of a multipart copy, which the aws CLI uses above 8 MiB.

**Fix.** CopyObject onto its source is refused unless it replaces the metadata or the checksum, as in S3. UploadPartCopy marks a part whose source is the upload's own
key, if the upload sets no new header. A completion whose parts are all marked, and cover the whole file, is refused.

| Attempt | Result |
| --- | --- |
| Compare the completed content with the destination's | Rejected. A move from another key with equal content, as after an interruption, must succeed. |
| Refuse UploadPartCopy from the own key | Rejected. Appending and truncating need it. |
| Count a new `Content-Type` as a change | Failed with version 1 of the aws CLI, which guesses the type from the key in a move. That request equals the one of `cp --content-type`. |
| Never count it | A second model tester showed that this broke `cp --content-type` for every client. It is now ignored only from that version. |
| Compare header values as bytes | A third model tester lost objects with an accented file name or an `Expires` date, which clients re-encode. A change of such a value no longer counts. |

**Tests.** `TestCopyOntoItsSourceNeedsAChange` and `TestMultipartCopyOntoItsSourceNeedsAChange`.

**Cost.** A part's record has one more field, which older programs keep and ignore. A multipart copy onto itself that only removes metadata, only replaces such a value, or with version 1 of the aws CLI only changes the type,
is refused; CopyObject does both at any size.
