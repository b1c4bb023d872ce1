# Pipelined uploads of one key stall, and then get 503

**Open. Found by** a model tester of the links. Of 12 PUTs of one key in one write on one HTTP/1.1 connection, the fourth to seventh took 1, 2, 4 and 8 s, and the last five got 503. No answer was wrong.

**Cause.** A silence starts [10 ms after the socket's latest data](silent-client-undid-prompt-upload.md), and an upload is dated when the gateway creates its reference. A pipelined request's predecessors therefore count as changes that overtook it.
Each probe lasts as long as the silence, so the waits double. By the code, the earlier margin of 250 ms did the same to a longer pipeline.

**Attempt.** `addReference` dated the reference by the connection's latest data, as a delete is dated. The tester's script then passed three of three runs, with at most 30 ms for each upload.
It was not kept, for two reasons that follow from the code and were not tested. The sweep aborts references by that time, and `replaceOldReference` would give a slow upload the same old time again. The kernel's tick could also date another client's upload too early, which widens the margin in which a silent client undoes it.

**Rejected.** Starting the silence at the connection's previous response hides another client's upload of the key before that response, which the late request would then replace.

**Left to try.** Give an upload a time for the silence rule that is separate from its reference's. The shard also compares the current object's reference, so that changes its records.

**Test.** `TestPipelinedUploadsOfOneKeyAllSucceed` is an expected failure.
