# Cancelled downloads filled a gateway's disk, and stopped its log store

**Found by** a model tester of the gateway's limits.

**Symptom.** With 600 MiB free of 10 GiB, 12 clients that cancelled downloads of 12 MB used the reserve of 102 MiB within 100 s. The log store failed, and uploads got 503.
Three slow clients that had received 90 of 100 MB still pinned all of it.

**Cause.** A writer on a full disk asked whether enough slots were unused, and counted those that another writer was erasing for itself. Each freed at most its own length, so nothing
restored the reserve. All writers within 50 ms also relied on one measurement of the free space.

**Fix.** Every write of a segment or of the spool passes `Disk.WriteWithinSpace`. It subtracts all granted writes that the last measurement may lack, adds only the holes that were punched
after it, and removes segments until the result exceeds the reserve. The periodic pass does the same when other files have used the reserve. `Content.WriteTo` turns the pin of each sent segment into a retention.

**Tests.** `TestConcurrentTransfersLeaveTheReserve`, `TestRetentionsEndWhenOtherFilesUseTheReserve` and `TestSlowClientPinsOnlyWhatItHasNotReceived`. In the tester's case, 0 of 25,226 uploads failed.

**Cost.** Erasures run one batch at a time. A file system that cannot punch holes frees nothing by them, so at its reserve large responses use memory or get 503.
