# A refused copy made `recover` keep a deleted file without copies

**Found by** a model tester, in random runs with starts from old disks.

**Symptom.** A rollback undid a delete whose copies were all removed, and a copy of the name got 503. `recover` then kept the file and exited with 0.
HEAD answered 200, GET 503, and `fsck` reported the file as lost.

**Cause.** The command that adds a reference also commits the acknowledgement number. The leader refused the request only afterwards, when no holder had stored the mark, and `recover` obeys no tombstone below that number.

**Fix.** Before it proposes a reference that needs a mark, the leader waits up to 2 s for an online holder with a copy, and otherwise refuses the request. That covers copies, moves and changes of metadata.
No command is applied differently.

**Cost.** One more local read of the file's record. If a holder returns during the wait and then fails, the 503 takes up to 4 s.

**Tests.** `TestRecoverRepeatsDeleteAfterRefusedCopy`, `TestNewNameWithoutOnlineHolderIsRefusedBeforeCommit`.

**Open.** The number still stays if the leader counts a holder as online with a copy, and the mark then fails (`TestNewNameWhoseMarksFailLeavesNoAcknowledgement`, expected to fail).
Two further fixes were rejected without an implementation, because each can delete an acknowledged file:

- Undoing the number after the refusal: all requests of a term share it, so that would also undo a concurrent acknowledgement.
- Obeying the tombstones when every holder on record has one: a lost history may have acknowledged the file on other peers, which are offline.
