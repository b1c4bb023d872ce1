# `put */cover.jpg` stored one match under the other's name

**Found by** a model tester of the clients. With two matches, the command created the bucket `1999` and stored 1998's photo in it.

**Cause.** Only two paths in one directory counted as a wildcard's expansion.

**Fix.** Two paths of one depth count too, if the second names no existing bucket. **Test.** `TestPutRefusesWildcardAcrossDirectories`.

A later model tester found that one file and one directory were still exempt. They are now refused too, except a file beside the mirror of an existing bucket (`TestPutRefusesWildcardOfDirectoryAndFile`).

**Cost.** Such a destination needs `s3://` the first time. With an existing bucket, the arguments are those of an upload beside a local mirror, so the command accepts them.
