# The parts of a completed upload kept `recover` and `fsck` failing

**Found by** a model tester that read the code; reproduced with real processes.

**Symptom.** A multipart upload was completed after the backup. After the restore, every `recover` exited with 8 and `fsck --names` with 9, although the object's file was recovered.
They advised `rm` or `put --resend`, which cannot name a part. It lasted until the upload was aborted, by default after seven days.

**Cause.** The completion deletes the parts, `recover` repeats those deletes, and the restored upload still lists them. They counted as dangling names.

**Fix.** Only an object is a dangling name. A part without a file is logged. Completing its upload gets `InvalidPart`, as before, so no client gets a wrong object. Parts that have a file still get their references.

**Test.** `TestPartsOfUploadCompletedAfterBackupLeaveRecoveryComplete` in `internal/e2e/recovery`.

**Cost.** `dangling_names` omits parts.
