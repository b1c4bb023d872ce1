# `recover --file-list` appended to any file

**Found by** a model tester that read the code.

**Symptom.** With the path of a backup or a cluster file by mistake, `recover` appended a newline and its lines to it.

**Cause.** It read the earlier lines only to avoid repeating them.

**Fix.** It refuses a regular file unless each line is one of its own, or the start of one.

**Tests.** `TestFileListLeavesOtherFilesUnchanged` and `TestFileListAcceptsEveryTruncation`. The truncated line of `TestFileListHasFilesOfEarlierRuns` is now the start of a hash, not a word.

**Cost.** A list to which the operator has added notes is refused.
