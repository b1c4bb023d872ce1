# The only copy of a deleted file stayed, and `recover` and `fsck` kept exiting with 8

**Found by** a model tester, in random histories with two restores. With every peer online, the files answered 404, but each run reported `unconfirmed_files` and `unrecorded_copies`.

**Cause.** One peer had a generation that the catalog did not know, and a client then deleted the file by hash. The shard killed such a generation only if two peers listed it.
With one, it recorded no unconfirmed copy, because of the delete, and nothing ordered a removal.

**Fix.** The shard returns the verified copies that the delete's bound covers, and `recover` orders their peers to remove them.
The generation stays unknown, so a peer that lies about it affects only its own disk. No command changes the catalog differently.

**Tests.** `TestRecoverRemovesOnlyCopyOfFileThatClientDeleted`, `TestClientDeleteCoversOnlyEarlierUnconfirmedCopies`.
The tester's script and two variants with more deletes showed the bug in one of eight runs, with 12 copies. After that cluster's coordinators were upgraded, one run of `recover` removed all 12, and both commands exited with 0.
