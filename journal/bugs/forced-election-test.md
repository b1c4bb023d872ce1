# A test's forced elections kept its group without a leader

**Found by** a model that ran the tests with the race detector at a load average of 280. `TestStorageFaults/StalledElectionWinner` timed out in its set-up, and no node led for 60 s.

**Cause.** The set-up stalled a node's disk, and forced it to campaign whenever it was a follower. A node that lacks an entry loses, and with a stalled disk it cannot catch up, so each
campaign only deposed the others. Committing one entry just before the first campaign gave the same log in 6 of 6 runs. That the node lacked an entry in the first failure is inferred.
The product sends no such repeated orders.

**Fix.** After a lost election the set-up frees the disk, lets the node catch up, and tries again. The assertions are unchanged. It passes 30 of 30 runs with that extra entry.

**Failed attempt.** Campaigning only while a leader is known: the stalled node still never got the entry.
