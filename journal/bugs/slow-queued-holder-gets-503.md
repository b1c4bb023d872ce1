# A file got 503 although its holder was online behind a long queue

**Found by** a model tester who checked a history under slow links.

**Symptom.** The only online holder had 64 kbit/s and a queue of 4 s. 27 of 29 reads got 503, although a repair from that holder succeeded. With 256 kbit/s and 2 s, all succeeded.

**Cause**, from the code. A read gives up on a holder after a fixed silence of 3 s. A probe's answer, or one retransmission, waits for the whole queue.

**Not fixed, and not yet attempted.** The same timeout gives a prompt error when a last holder loses power. A fix could wait for as long as a sole holder's session lives, at the cost of that.

**Test.** `tools/known-issues/slow_queued_holder_gets_503.py`, an expected failure.
