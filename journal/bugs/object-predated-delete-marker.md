# The current object was dated before an earlier delete marker

**Found by** a model tester of plain use. A key was deleted while its replacement was being uploaded, and `rclone --s3-version-at NOW` then omitted the existing file.

**Cause.** An object is [dated by the start of its upload](version-dates.md). The shard raised that above earlier versions, but not above delete markers, by which S3 clients also sort.

**Fix.** The change log and the key's multipart uploads keep the latest marker's date. An object is dated after it, and a marker after its object.

**A wrong first fix** used the marker's date plus a millisecond. `TestDateDuringOverwritePrecedesNewVersion` failed: the deleted version was still served in that second, so a client's own time passed for the new `Last-Modified`.
An upload that began in an earlier second is now dated by the next one.

**Test.** `TestObjectsAndDeleteMarkersAreDatedInOrder`.

**Cost.** One more write for each delete. Such an object's date can be up to a second in the future, and `aws s3 sync` misses an edit of equal size between the start of its upload and that date.

## Dates cannot identify a version

A client that sends the `ETag`, or the `Last-Modified` that it received, never joins two versions: `If-Range` accepts no date, and a second that two versions share counts as modified. Two cases have no fix.

- A range without a condition is the same request whether or not its client has an earlier part.
- A client's own time in the second of `Last-Modified` is the same header as that date returned. If the earlier version was served in that second, one of the two clients gets a wrong answer or never a 304.
  Giving each version a second in which no other was served dates a key with ten writes a second ever further in the future, which RFC 9110 forbids. Dating by the commit only moves the ambiguous second, and brings back the fault of `aws s3 sync`.

`TestOwnTimeInSecondOfLastModifiedCountsAsModified` shows the second case as an expected failure.
