# An intact copy stayed marked after its read errors had ended

**Found by** a model tester.

**How it showed.** After nine minutes of read errors, a copy stayed uncounted for 72 s although clients read it.

**Cause.** The peer's own repetitions are up to 21 minutes apart, and other reads did not affect them.

**Fix.** A successful read of the failed range starts a repetition at once. A copy that nobody reads still waits for the next one.

**Tests.** `TestSuccessfulReadEndsMarkAfterLongReadError`.

**Cost.** None for intact copies.

**What remains.** The wait of an unread copy is an expected failure, `TestUnreadCopyReturnsSoonAfterLongReadError`. No shorter interval was tried.
