# S3's versions over retained versions

The catalog retained deleted and overwritten objects, but S3 clients could not see them. S3 shows a key as a stack of versions and delete markers, and removing the top entry reveals the next.
The catalog had no markers, and its undelete wrote a new version.

| Question | Option | Verdict |
| --- | --- | --- |
| Removing the latest marker | An undelete | It adds a version. Tools empty a bucket by deleting every listed ID in any order, and that version would be left. |
| | One command that makes the latest retained version the object again, with its ID and reference | Chosen. It is a delete for the leases, fences and request keys, which therefore needed no change. |
| Markers | Derived from `is_deleted` | The ID would be used again after a second delete, and purging the deleted version would reveal the one before it. |
| | Rows of their own | Expiry, purge, `fsck`, the takedown and the undelete would each have to skip rows without a file. |
| | A list in the retained version before them, passed to the next earlier one when that ends | Chosen. A marker with nothing to hide ends, as S3's lifecycle rules can make it. The list keeps 16. |
| Listing | A scan of objects, then one of versions | A version that becomes the object between them is in neither. |
| | One scan in the shard, with a cloned iterator | Chosen. It also reads one version by ID, and selects the version for an undelete. |
| A put of equal content | Keeps its version, as in the HTTP API | A program that uploads and then deletes the previous ID would destroy its only object. |
| | A new version for S3's writes | Chosen. It costs a row and no bytes. `undelete` skips such repetitions of the current object. |
| Tags | An edit in place | A move deletes its source by reference, so it would discard tags that were set after its copy. |
| | A put that keeps the version and takes a new reference | Chosen. A retained version's tags therefore cannot be changed. |
| Permission to remove a marker | That of an undelete | A credential that may not purge would, in emptying a bucket, bring every deleted object back and remove nothing. It needs the purge permission. |

A revealed version keeps its date, so a cache that has the removed, later version would get 304 for `If-Modified-Since`. Its record therefore says that an earlier version shared its date, which makes that date count as modified.

The cost of reporting `Enabled`: `rclone purge` then deletes by version ID. That is final with a credential that may purge, and refused with any other.

`TestVersionsAndDeleteMarkersFormTheStackOfS3` compares a shard with a plain stack over 2,000 random changes. On real processes, rclone 1.60's `--s3-versions`, `--s3-version-at` and `purge` and the Ruby SDK's `Bucket#clear!` gave S3's results.

## The version ID of a slow completion

After 5 s a completion sends its header and white space, so it lacked `x-amz-version-id`, which is the usual case for a video on home uplinks.

| Option | Verdict |
| --- | --- |
| A trailer | SDKs take the ID from the header. |
| Interim responses in place of white space | Safe only for boto3 without a proxy. |
| The shard refuses a completion whose announced ID is out of order | The client would repeat the whole join. |
| The gateway suggests an ID, which the shard takes if it is in order | Chosen. Otherwise the object is stored, the body has a retryable error, and the retry is quick and has the right ID. |

A copy that computes a checksum at first did not do this: its retry was as slow, so a lost response would always have ended in that error. It now takes the checksum from its destination if that has the content, which makes the retry quick.
Asking the shard for the earlier attempt's result would have cost a Raft entry, and would not help a client without an invocation ID.
