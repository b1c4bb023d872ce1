# Initial copies waited for read-only holders

**Found by** a model tester.

**Symptom.** The disks of four holders became read-only just before an upload. The file kept 4 of 8 copies beside six idle peers.

**Cause.** An undelivered copy went to another peer only after its slot was fenced, which a read-only disk cannot commit. It also postponed repair; once that was fixed, the file stopped at `floor`.

**Fix.** A copy goes to a spare slot, without the fence, once its holder is a failed destination and either does not accept or keeps refusing the file.

**Test.** `TestInitialCopiesOfReadOnlyHoldersGoToSpareSlots`.

**Cost.** The unfenced slot stays taken until its holder is writable or expires, so the file has fewer spare slots until then.
