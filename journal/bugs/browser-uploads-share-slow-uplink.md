# The file browser's uploads never ended on a slow uplink

**Found by** a model tester of the clients. At 200 kbit/s behind HAProxy, none of four files of 600 kB was stored after 220 s.

**Cause.** The page always sent four files at once. Each was below the gateway's minimum rate and got 408, and each retry had the same competitors.

**Fix.** All jobs of the page share one limit of concurrent uploads. A 408, a 502 or a lost connection lowers it to one. A success raises it to the number of uploads that its own rate would carry at twice the minimum.
The tester's script then stored all four files in 192 s, after one 408 for each.

**Tests.** `uplink` and `upload-limit` in `TestFileBrowser`.

**Cost.** The first attempts are still lost. After any lost connection, files go one at a time until one reaches 280 kbit/s, which very small files may not. An upload that hangs meanwhile delays the others. Two tabs do not share the limit.
