# A second restore forgot the slots of offline holders

**Found by** a model tester, with real processes.

**Symptom.** A file that `recover` had deleted was uploaded again while four old holders were offline. After a second restore, repair made 15 copies at a limit of 12, and `over_limit_files` was 0.

**Cause.** Such an upload goes to [another volume](upload-covers-forgotten-generation.md), and only the catalog knows that the old holders keep slots there. The second `recover` records the file without them.

**Fix.** When `recover` records a file whose record names another volume, it transfers the slots of the offline holders that have yet to remove it there. As in an upload, those are at most `spare`,
so that dead copies never displace the target copies. Such a holder gets no slot of the volume's other files.

**Tests.** `TestCopyLimitOutlastsSecondRestore` in `internal/e2e/recovery`, and `TestRecoveryTransfersSlotsOfOfflineHolders` in `internal/catalog`.
`TestSlotsOfUnknownGenerationAreNotTransferred` covers the upload's refusal for a generation that no order removes.

**Cost.** The leader reads the record of each recovered file once more. The first version [evicted real copies](recover-evicts-live-copies.md).
