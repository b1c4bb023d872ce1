# A delete by hash hung on a gateway with a stalled disk

**Found by** a model tester of the core, who delayed each sync of one gateway by 120 s.

**Cause.** The gateway confirmed its own tombstone by a direct call, which the timeout of 1.5 s did not end.

**Fix.** It waits for that call as for another gateway's, and answers 202.

**Test.** `TestDeleteIsPendingWhileOwnDiskIsStalled`.

**Cost.** One goroutine for each such delete, until the disk answers.
