# Repairs of last copies starve clients' reads

**Found by** a model tester. A holder with 1 MB/s had the only reachable copies of eight files of 20 MB. A read that needs 20 s got no answer in 100 s while they were repaired.

**Cause.** The holder sends by deadline. A last copy's read is due in 10 s and a download's in 120 s or more, and the backlog renews its reads without a pause. Clients have no minimum share of the uplink.

**Failed attempt.** The gateway sent some of a last copy's reads in the background, so that waiting clients would pass them. One run each of the tester's case:

| Background reads | The client's read | Last copies saved |
| --- | --- | --- |
| 1 in 32 | No answer in 100 s | 4 in 110 s |
| 1 in 4 | 22 s, twice | 0 in 53 s |

The first does not help, and the second lets a reader stop the repair, which ranks above availability. Neither was kept, and no value between them was tried.
A read in the background stayed behind the client for as long as that kept reading, and held up its whole file.

**Second attempt (`df9f386a`).** The gateway that copies from a source divides that source's time. After about 10 s in which a last copy's read was pending with priority, new reads get a deadline behind every download, one chunk at a time.
That lasts for a seventh of the busy time, counted from the end of the last read with priority. The reads that are still waiting are then cancelled and repeated with priority.
Idle time counts as yielded, and the yielding reads fill an uplink that no client uses. It needs nothing from the peer, so it works with every release.

Real processes, one run each: a holder with 1 MB/s has the last copies of eight files of 20 MB, and of one of 21 MB, which is copied last and which the client reads.

| Program | The client's read | Six files saved | All nine |
| --- | --- | --- | --- |
| Before, with the client | 195 s, after its file's repair | 122 s | 183 s |
| After, without the client | | 122 s | 183 s |
| After, with the client | 145 s | 140 s | 204 s |

**It was reverted, because it lost files.** A second model tester used uplinks of 100 and 250 kB/s and photos of 1 MB. Downloads then took about 40% of the uplink, and 1 to 3 files were lost when the holder left after 139 s. Without the change, all were saved in 105 s.
The likely cause is that a part which began while yielding stayed split into chunks, and the holder began a download's chunk in each gap. Even an exact eighth would lose files that the full uplink saves.

**Fix.** Clients keep a fifth of the uplink, by a [share in the holder's send queue](../repair-priority.md#a-reserved-share). The tester's 105 s then become at most 131 s, which is within the 139.
That figure is computed; the tester's script was not run again.

**Test.** `TestDownloadProgressesWhileItsHolderSendsLastCopies` was an expected failure, and passes.
