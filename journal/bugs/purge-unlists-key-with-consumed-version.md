# A purge unlisted a deleted key whose earlier version was consumed

**Found by** a model tester. In a full bucket, an undelete [consumed a deleted key's version](undelete-consumed-other-key.md). The key was uploaded and deleted again, and that later version was purged. `undelete -r` then skipped the key.

**Cause.** `listDeletedKey` considered only retained versions, not the history records that keep their order.

**Fix.** It takes the later of both, also after an expiry, the end of another history record, or the removal of the object by its version ID.

**Test.** `TestKeyWithConsumedVersionStaysListedAfterPurgeOfLaterVersion`.

**Cost.** Those commands also scan the key's history records.
