# A purge unlists a deleted key whose earlier version was consumed (open)

**Found by** a model tester. In a full bucket, an undelete [consumed a deleted key's version](undelete-consumed-other-key.md). The key was uploaded and deleted again, and that later version was purged. `undelete -r` then skips the key. `undelete NAME` restores it.

**Cause.** `listDeletedKey` considers only retained versions, not the history records that keep their order.

**Fix.** None was attempted, for lack of time before the release.

**Test.** `TestKeyWithConsumedVersionStaysListedAfterPurgeOfLaterVersion`, expected to fail.
