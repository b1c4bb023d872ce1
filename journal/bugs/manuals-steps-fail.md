# Steps of the manual failed

**Found by** a model tester who followed the manual as an archivist.

| Step | Symptom | Fix |
| --- | --- | --- |
| The change feed after an expired cursor | The code `cursor_expired` appeared nowhere, and the first step failed in the same way. | The JSON has that code. The failing run marks the cursor file, and only then does `--from-now` replace it. So a job that always passes the flag still fails once, and misses no gap. |
| The export's checksum list | Names with a line break failed the check. | The filter applies the escapes of `sha256sum`. |
| rclone's settings | A key with a control character delayed each listing by 40 s. | They have `list_url_encode=true`. |
| `fsck --prefix s3://BUCKET/` | It found no object. | The scheme is removed, as in the other commands. |
| The remedy for `dangling_names` | `rm` retained the name as a dangling version. | It is `rm --purge`. |

**Tests.** `TestManualsProceduresAcceptUnusualNames`, which runs the manual's own text, and `TestExpiredCursorIsReportedBeforeItIsReplaced`, in `internal/e2e/collections`.

**Cost.** None.
