# `put */cover.jpg` stored one match under the other's name

**Found by** a model tester of the clients. With two matches, the command created the bucket `1999` and stored 1998's photo in it.

**Cause.** Only two paths in one directory counted as a wildcard's expansion.

**Fix.** Two paths of one depth count too, if the second names no existing bucket. **Test.** `TestPutRefusesWildcardAcrossDirectories`.

A later model tester found that one file and one directory were still exempt. They are now refused too, except a file beside the mirror of an existing bucket (`TestPutRefusesWildcardOfDirectoryAndFile`).

**Cost.** Such a destination needs `s3://` the first time. With an existing bucket, the arguments are those of an upload beside a local mirror, so the command accepts them.

## Links, depths and outages

A third model tester passed the check in three ways, and found a fourth in the code.

| Case | Outcome | Test |
| --- | --- | --- |
| The second match is a dangling symbolic link. With `--overwrite`, that replaced an archived file. | Fixed: a link counts without its target. | `TestPutRefusesWildcardWithDanglingLinkOrAtTwoDepths` |
| `**/c.jpg` matches at two depths. | Fixed: two files count at any depth. A directory does not, because `put 1998/c.jpg 1998/` is ordinary use. | The same |
| The check of the bucket fails. | Fixed: so does the command. | `TestWildcardCheckFailsIfBucketIsUnknown` |
| `scans/*.txt scans/*/` | No fix exists: its arguments are those of a documented upload into a prefix. | |

A fourth found that two names of one file passed as one path, and two regressions of that fix. All are fixed: a dangling link can be a bucket's mirror on an unmounted drive, and the check
lists the buckets, because an absent one gets 503 before `recover` (`TestWildcardCheckNeedsOnlyListOfBuckets`).
