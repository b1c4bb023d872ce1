# Under a quota, a repeated undelete restored an older version

**Found by** a model tester. After two uploads and a delete, the second `undelete` replaced the restored content by the first upload's.

**Cause.** The first undelete consumed the latest retained version, so the one before it became the latest.

**Fix.** A history record counts as the latest version while the object that its undelete created is current. The repetition then changes nothing, as without a quota.

**Test.** `TestRepeatedUndeleteUnderQuotaKeepsRestoredVersion`.

**Cost.** The repetition also reads whether the content still exists.
