# An upload after an undone delete can leave three copies

**Found by** a model, as a lead. A test with real processes shows the count.

**Symptom.** Three of six holders missed a delete, and a restore undid it. An upload of the content succeeded, and the file had three copies.

**Cause.** The file exists again, and three churn groups prove their copies. So this is an upload of known content, which writes nothing and meets no [tombstone](refused-generation.md).

**Fix.** None in the code: promise 1 holds, and promise 4 permits no copy at `floor`. The recovery page claimed a new generation for every such upload, and is corrected.

**Test.** `TestUploadThatConfirmsCopiesOfUndoneDeleteIsKeptAndRepaired` in `internal/e2e/recovery` shows that `recover` keeps the file, and that it is repaired when a holder leaves.
