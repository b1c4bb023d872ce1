# `rm` in an rclone mount purged a new file, or failed

**Found by** a model tester with rclone 1.60's mount. That version remembers the version ID of its own upload, and names it in the delete. In S3 that is a purge. So the first token destroyed the file despite the retention, and any other got 403, which left both names after a `mv`.

**Fix.** Two rules:

- Without the right to purge, a delete that names the current version is an ordinary, retained delete. The credential could have done that anyway. The version is compared after the change's fence, so the shard refuses the delete if another write arrives in between. A condition on the object's reference would have been wrong, because a change of tags replaces the reference and keeps the ID.
- The first token of a cluster that is no trial lacks the right to purge. It is the one that ends up in mounts and scripts. Existing credentials keep their rights.

A credential that may purge still purges, as S3 defines. Unlike that purge, the ordinary delete uncovers no earlier version, and its answer names the new delete marker.

**Tests.** `testDeleteOfCurrentVersion` in `internal/e2e/s3sites`, and `TestInitResumesAndRunsOnce`. `testVersionPermissions` no longer expects 403 for the current version.
