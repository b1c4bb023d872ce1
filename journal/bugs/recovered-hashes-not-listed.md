# `recover` recorded files whose hashes it never listed

**Found by** a model tester of the operator's tools: after an interruption or an election, up to 54 of 3,000 hashes were missing from `--file-list`.
Such a file could never be read or deleted.

**Cause.** The hash existed only in the command's memory, and was listed after a response that can be lost. Later runs read only unknown files.

**Fix.** The Raft command that records a file also records its hash. Each run with `--file-list` ends by appending the lines that the list lacks.
Writing the list before the commit was rejected: it would list deleted files, and not help a first run without the flag.

**Test.** `TestFileListHasFilesOfEarlierRuns` in `internal/e2e/recovery`.

**Cost.** About 110 bytes in the catalog for each recovered file, whose hash is then in backups. The command holds the list in memory.
