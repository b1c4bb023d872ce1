# A directory's `put` did not stop while the catalog was down

**Found by** a model tester of the clients. Over 1,600 files failed in a row.

**Cause.** The code `unavailable` never counted as an outage, because a download gets it when only that file's holders are offline.

**Fix.** It counts for uploads, as does a proxy's 5xx. **Test.** `TestUnavailableCatalogStopsUpload`.

**Cost.** An outage of some shards can stop a `put` that the others could have continued. A download still tries every file.
