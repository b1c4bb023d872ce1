# Commands that ended early, or did less than they reported

**Found by** model testers of the commands.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A repeated `mv -r b/album b/` moved nothing, with exit code 0. | The first run had moved `album/album` to the key `album`, which the second took for its source. | A key that would be moved onto itself yields to the prefix. Any other move that would create its source's name needs a source with a final slash. | `TestRepeatedMoveOfAPrefixIgnoresTheKeyThatItMade` |
| A year of 2300 was restored as 1901. | `os.Chtimes` goes through 64-bit nanoseconds. | `fsutil.SetModTime` passes seconds. | `TestDownloadKeepsDistantModTime` |
| A directory with only symbolic links was not restored. | Only a directory without entries got a marker. | One without a stored entry does. | `TestPutKeepsADirectoryOfOnlyLinks` |
| A key that ends with `/` could not be fetched. | Such a name always meant a prefix. | It means the key if that has content, and either no other key is under it or the output cannot be a directory. Preferring the key always would silently omit the others. | `TestGetFetchesAKeyThatEndsWithASlash` |
| A repeated `put` always stopped at the same file. | Unchanged files did not end a series of refusals. | They do. | `TestUnchangedFilesEndASeriesOfRefusals` |
| A dry run with a read-only token failed every stored file. | It asked for proofs, which need the permission to write. | Such a refusal counts the file as unchanged. | `TestDryRunNeedsNoWritePermission` |
| `get` into a closed pipe left a full-size temporary file. | SIGPIPE skipped the deferred removal. | The name is removed at once. | `TestClosedOutputLeavesNoSpoolFile` |

**Cost.** None measured.
