# A wiped holder without another loss gets its copy again

Open. A gateway crashes just after an upload, before it reports a late copy, and that copy's holder loses its disk within seconds. If the holder shows no other loss, it gets the copy again: in the leader simulation an eighth one, above `floor`. That breaks promise 4, although the file stays within `target`.

**Cause.** [The fix of this case](completion-reported-as-repair-storm.md#a-report-that-ends-with-its-gateway) needs another lost copy as evidence. Without one, the disk looks like one that the write never reached. The known issue was removed with that fix, and a test asserted the remainder as right, until a model tester noted it.

**Smallest fix, not tried.** Deliver no unreported copy to a holder that has restarted since the upload. Files whose write never arrived would then have one copy less than `target`.

**Test.** `TestWipedHolderWithoutOtherLossGetsNoInitialCopyAgain` is an expected failure.
