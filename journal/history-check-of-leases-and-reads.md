# A history check of leases, bulk changes and the read path

## Problem

The shared lease polls, bulk changes, the disk cache's slots, redirects, the HTTP/2 server, deferred copies of parts and the verification job had only their authors' tests.
A model that wrote none of that code listed their promises from the manual, read the code behind them, and tried to break them on the unchanged programs.

## Method

Each node was a real process in its own network namespace, with the default retention: 3 coordinators, 3 gateways, 8 or 10 peers, and 3 to 84 shards. They shared 20 cores of an overloaded machine.
Two gateways had TLS and HTTP/2, all had `--public-url`, and their disk caches had 16 to 200 MiB. For 120 to 240 s, nodes were killed, stopped, paused and partitioned, also in one direction.
Gateways got old disks, and their caches' files were damaged, truncated, swapped and removed. The scripts are not part of this repository.

| Promise | Rule |
| --- | --- |
| Names are linearizable, and no gateway serves a file after the 204 of its delete. | Each name and hash has one writer, which repeats a change with one idempotency key until its outcome is known. Every gateway is read before and right after each acknowledgement. The answer must be a state that existed during the read, and for a name none before an earlier read's. |
| A ticket decides nothing. | Old tickets are among those reads. No redirect names a gateway that was stopped a second before the request. |
| Exact reads | Up to 16 streams on a connection read files of up to 19 MB, and ranges at the boundaries of chunks, segments and blocks. Three in ten are cancelled. Every received byte is compared, and a running gateway truncates nothing. |
| Readability | A stored file gets no 503 from a gateway without a fault in the last 20 s. At most four peers are impaired at a time. |
| Bulk changes | Trees of 600 keys go through `mv -r`, `rm -r`, DeleteObjects and `undelete -r`. Half of the commands get a SIGKILL within 1.5 s unless they have ended, and are repeated. A writer overwrites keys during moves and after deletes. Each listing must equal the model. |
| A completed object gets all its copies. | Multipart objects of one or two parts are exact, and have at least `floor` copies at the end. `fsck --names --verify` exits with 0. |

The rules for stopped owners and readability, and DeleteObjects, were added late, and cover only the last three histories.

To show that the checker can fail, a patched leader waited for only half of each lease. One history of 120 s then had 28 stale reads. Falsified answers are found too.

## Results

On seven builds, eight histories with 428 faults broke no promise. The last ran on the final code with 84 shards. Together they had 34,800 changes, 431,800 reads of which 279,900 had only one right answer,
136,600 streams, 1,114 comparisons of trees and 109 multipart objects.
One of them had the peers of b2fc85d on links of 40 Mbit/s, where no request without a fault took over 1.6 s. In two, the servers ran with the race detector, which reported nothing.
A first history failed through an error of the load, whose credential could not purge.

| Directed scenario | Result |
| --- | --- |
| Bulk and single requests under nine kinds of credential | All 432 pairs have equal statuses and effects. |
| Each bulk request of `rm`, `rm --purge`, `mv`, `cp` and `undelete` is replayed, or first delivered, after a later upload | No content changes. |
| A ticket after a delete, an overwrite, a takedown, a revocation, an expiry and a bucket's closing | No gateway serves its content. |
| Holders of deleted files return in a catalog outage, after 5,000 later deletes in the shard and restarts of servers | Deleted files get 503, and stored ones 200, also with expired holders. |
| A part becomes a file by completion, upload, attachment or a concurrent upload: 25 cases | All have eight copies within 6 s. |
| `fsck --verify` with 40 damaged copies, an offline holder and 24 to 30 faults; 6 and 84 shards | No damage on a verified peer is missed, and no intact file is reported. |
| A backup during renames, the loss of every server, a killed `restore`, and `recover` with half of the peers offline; 24 and 84 shards | All 2,800 files are exact. `fsck --names` lists exactly the 40 dangling names. |
| `restore` from the log stores, with and without `--accept-loss` | 4,000 objects and up to 56,000 versions are unchanged. |
| The upgrade from b2fc85d with warm caches, and then a cache on a disk that fills | No old name or wrong byte is served. |
| HTTP/2 with tiny and changing windows, truncated uploads, 240 uploads on one connection, and drains | Bytes and flow control are exact, and no partial upload is stored. |
| Changes at a paused gateway, whose streams or connection are then closed | None of 270 replaces a later write. All 90 do if the client waits, which is the control. |
| 40 paged listings with delimiters; six of ten peers leave and return; 84 shards | The pages equal a model. The running peers' disks converge to 3 to 5 copies, the limit, within 13 s of each step. |

Two finds came from reading the code, and the third from a failed test's log. Each was then shown by a scenario with a control. All three pass since their fixes.

| Find | Cause |
| --- | --- |
| `fsck --verify` exited with 0 when its job was cancelled, although an online peer had 32 unread copies, one of them damaged. | The exit code knew only the state `running`. Pending copies are no problem in a finished job. |
| Behind 60 photos on a link of 2 Mbit/s, a `HEAD`, a small `GET` and a committed `PUT` were reset after 46 s. They had taken 4 to 7 s with net/http. | Each stream wrote 256 KiB in its turn, and a header waited under a deadline that did not follow the connection's progress. |
| A coordinator accepts connections, but a firewall drops those that it opens to the other two. They restart, and uploads fail until the rule is removed, which was after 55 s. With both directions cut, they resume in 2 s. | Recovery's calls reach it, so each cold start selects its log, the longest. Its Raft messages never arrive, and the others stay below that floor. The bug is older than these changes. |

`TestReplication/IsolatedLeader` once reached the third state by chance, and now cuts off recovery too. It has [its own entry](bugs/cold-start-picks-voter-that-cannot-send.md).

Wrong guesses: the key that a bulk change derives is not constant without an `Idempotency-Key`, because the gateway then draws one. A connection's receive window, which is that of one stream, starved no upload.
A drain did not truncate a download at 4 Mbit/s.

## Leads without time

- **Remaining initial copies stalled on saturated downlinks**, which was [fixed later](bugs/copies-stall-on-saturated-downlink.md). Two further histories filled each peer's downlink of 100 Mbit/s with UDP, for round trips of up to 50 ms.
  The first was ended early. Its reads were right, but it failed the rule for multipart objects: one had four copies, 100 s after the last fault. In the second, two had four after 160 s,
  and two active transfers completed no byte for 110 s. With the same seed and no UDP, no file stayed below `floor`. The harness may starve those writes; no earlier build was compared.
  A third run of that seed with UDP, on a quieter machine, had no file below `floor` after 39 s. `7a9061de` did not start in the harness.
- In that control, 48 files kept six copies for 160 s, with all peers online and no transfer. They may have been placed while only six peers were online.
- A part that is at risk gets copies only until it has three reachable ones again. The manual could be read as promising all of them.
- The eviction of a failing copy after ten minutes was only read. Its time belonged to the file, which was [fixed later](bugs/failing-holder-inherits-timer.md).
- An HTTP/2 connection closes 1 s after a drain's last handler, when its socket may still hold bytes. Links below 4 Mbit/s were not drained.
- Searches for unlisted copies, substitute gateways and the spacing of lease polls change only above the sizes that ran here.
- Only the histories with UDP had round trips that are long enough for the shared reading of distant links.
- Clock skew, power loss and coordinators' old disks were left to `holdfast-lab check`.
