# Repairs of last copies starve clients' reads (open)

**Found by** a model tester. A holder with 1 MB/s had the only reachable copies of eight files of 20 MB. A read that needs 20 s got no answer in 100 s while they were repaired.

**Cause.** The holder sends by deadline. A last copy's read is due in 10 s and a download's in 120 s or more, and the backlog renews its reads without a pause. Clients have no minimum share of the uplink.

**Attempt.** The gateway sent some of a last copy's reads in the background, so that waiting clients would pass them. One run each of the tester's case:

| Background reads | The client's read | Last copies saved |
| --- | --- | --- |
| 1 in 32 | No answer in 100 s | 4 in 110 s |
| 1 in 4 | 22 s, twice | 0 in 53 s |

The first does not help, and the second lets a reader stop the repair, which ranks above availability. Neither was kept, and no value between them was tried.
A fixed share needs accounting by bytes in the holder's send queue and in `link.Uplink`.

**Test.** `TestDownloadProgressesWhileItsHolderSendsLastCopies` is expected to fail. Its read succeeds without the backlog.
