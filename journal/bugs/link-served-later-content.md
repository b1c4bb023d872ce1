# A link showed whichever photo later took its name

**Found by** a model tester of the file browser: share a photo, delete it, and upload another under its name. The link showed the new photo. So it did after an overwrite.

**Cause.** A link was a presigned URL of a key, as in S3. People share a photo, not a key, and cameras reuse names.

| Option | Result |
| --- | --- |
| Sign the `versionId` | Rejected. A retained version is readable by its ID, so a delete would no longer end the link. An equal upload would end it for no reason. |
| Sign the SHA-256 | Rejected. A URL outlasts its expiry in logs and chats, and at a gateway with `--public-read` a hash is a right to read. |
| **Sign a one-way tag of the SHA-256** | Chosen. The read compares the tag with the object that it is about to serve, before conditions, ranges and the download page, and answers 404 otherwise. |

The same content under the same name revives a link, as after `undelete`. Presigned URLs of S3 clients have no tag and behave as in S3. So do links from before the upgrade, for their 7 days at most. A gateway of the earlier release refuses the unknown parameter, so it cannot serve other content either.

The page used to read the object again to see what it had shared, which was a race. The answer now has the link's `sha256`.

**Test.** `testLinkServesOnlyItsContent` in `internal/e2e/s3sites`.
