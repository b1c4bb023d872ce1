# A move got 428 after it had changed its destination

**Found by** a model tester, who read the code. On real processes, 35 of 60 moves whose version had a few milliseconds left got 428 with the destination written.

**Cause.** The version of a move's source [expires after 9 s](late-move-deletes-last-name.md), and is checked before the copy and again before the delete. The second check returned 428 too, which promises that nothing has changed.

**Fix.** An attempt that has committed the copy answers that check with 503, which leaves the outcome open. Its retry changes nothing before it gets 428 and a new version, and then finishes the move. Answering 503 to the retry as well would never give it that version.

**Test.** `TestMoveThatExpiresAfterItsCopyKeepsSource`, which had expected 428.

**Cost.** Such a move takes one of its client's retries.
