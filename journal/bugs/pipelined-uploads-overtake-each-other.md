# Pipelined uploads of one key stalled, and then got 503

**Found by** a model tester of the links. Of 12 PUTs of one key in one write on one HTTP/1.1 connection, the fourth to seventh took 1, 2, 4 and 8 s, and the last five got 503. No answer was wrong.

**Cause.** A silence starts [10 ms after the socket's latest data](silent-client-undid-prompt-upload.md), and an upload is dated when the gateway creates its reference. A pipelined request's predecessors therefore counted as changes that overtook it.
Each probe lasts as long as the silence, so the waits doubled. By the code, the earlier margin of 250 ms did the same to a longer pipeline.

**Fix.** A change carries a random ID of its HTTP/1 connection, whose requests run in order. A key's record of recent changes has the ID of the latest, and the latest time from before that connection's run of changes.
The shard compares a change of the same connection with that time. So every change of another connection still counts.

**A failed attempt.** `addReference` dated the reference by the connection's latest data, as a delete is dated. The tester's script passed, but the sweep aborts references by that time, and `replaceOldReference` would give a slow upload the same old time again.
The kernel's tick could also date another client's upload too early, which widens the margin in which a silent client undoes it.

**Rejected.** Starting the silence at the connection's previous response hides another client's upload of the key before that response, which the late request would then replace.

**Tests.** `TestPipelinedUploadsOfOneKeyAllSucceed` fails without the fix, and `TestSilentConnectionPassesOnlyItsOwnChanges` has the other side. In the tester's script, each upload then took at most 20 ms.

**Cost.** 10 bytes in each change, and up to 16 in its record. It needs catalog version 5. By the code, a pipeline is still probed once another connection has changed its key, and so is a pipelined move of an object that the pipeline wrote.
