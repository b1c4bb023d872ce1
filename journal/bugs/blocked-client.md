# Clients that hung or overloaded themselves

**Found by** model testers of the clients and the read path.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Four downloads with blocked destinations hung every other large download of a Go `Client`. | They held all 32 shared buffers, for which the others waited. | Each download has one buffer of its own, and never waits for a shared one. | `TestDownloadNeedsNoSharedBuffer` |
| `put -` ignored `--timeout` and SIGTERM. So did a named pipe, and `get` into a full pipe. | Those system calls cannot be cancelled. | The command stops waiting for them. | `TestBlockedStreamEndsWithTheCommand` |
| One default `get` of an album got a fifth of its files refused. | Its 64 concurrent reads starved each other on slow holders. | A refused download runs again with four times the slots, until it runs alone. | `TestOverloadedDownloadsRunAgainWithFewerBesideThem` |

Lowering the whole batch's concurrency was rejected, because one passing overload would slow the rest of a long run. Changes are not repeated in this way, since an abandoned attempt
and its repetition must share one operation.

**Cost.** A `Client` can use 4 MiB more for each download. Under another client's overload, a file is tried up to four times as often before it fails; a batch then stops after 32 such files.
