# Review of the changes since `b350de86`

A model that had written none of these changes read each of their product commits, and tried to make real processes lose data, answer wrongly or stop serving through them. It found no lost data. It found private objects that were served anonymously, a weaker bound on memory, and three flaky tests.

## Finds

The first four were shown on the unchanged programs, twice or more, and passed without their triggers.

| Find | Cause | Fix |
| --- | --- | --- |
| `bucket set B --public-read=false --private-prefix ''` served every private directory anonymously for 2.1 s. | The command always set the prefixes first, which is the safe order only for opening a bucket. | `0b10f956`: the restricting call goes first. |
| A private prefix in NFC left the keys in NFD public, and the command reported them as private. | The comparison was by bytes, while `put` and the file browser keep the stored spelling. | `0b10f956`: both are normalized. |
| The prefixes `/drafts`, `./drafts`, `drafts/*` and `BUCKET/drafts` were accepted, and protected nothing. | Any valid key was a valid prefix. | `0b10f956`: they are refused. |
| 10,000 anonymous connections with an unfinished ClientHello took a gateway from 64 to 1,220 MB, against 281 MB in `b350de86`. | The limit of concurrent handshakes rose from 2,048 to 10,240, and each could buffer 64 KiB. | `6ad0c439`: a client may send 8 KiB. The same load now takes 252 MB. |
| `TestOverloadedUplinksKeepTheirGoodputAndRecover` failed in 5 of 47 runs, and in none of 36 before `2042e6aa`. | That commit reduced a holder's window to one latency, which made a light client's large photo late. The first guess, the new order by targets, was wrong. | `11abcc44`: the window is two latencies again. The test then passed 104 of 104 runs. |
| `TestWakeThresholdDelaysNoResponseOrMarker` failed about once in 300 runs, also in `b350de86`. | Its reference run varied with the order of two goroutines. The measured run had the same delay in 4,491 runs. | `35c88e19`: the test orders them, with the same bounds. |
| `TestDamagedReplicaFailsStartupWhileOtherGroupsLead` timed out in every run on tmpfs, also in `b350de86`. | It damaged the last entry of a directory that also has the file `address`. The order of the entries depends on the file system. | `d3624d38`: it chooses among the names that start with `group-`, and then passed 10 of 10 runs on tmpfs and on disk. |

An earlier test of private prefixes had tried every route, and found nothing. The three gaps were all in how the setting is made, and none in how it is enforced.

Repeating the new and changed tests found no flaky one. All three appeared only when whole packages were repeated, with their files on tmpfs. A change of scheduling moves the margins of tests that it does not touch.

## What held

| Change | Check | Result |
| --- | --- | --- |
| Lists of `put` and `get` on disk | 11,802 names with line breaks, quotes, control characters and both normalizations, above the 8 MiB that a table keeps in memory | The download equals the source. A second `put`, and one of 8 scattered files, find every file unchanged. |
| Continued fixity reports | 11,826 objects in four buckets whose names share a prefix; 18 kills and interrupts, through a gateway and with the cluster file | Each object has exactly one row. |
| The quota's check after the upload | 60 concurrent writes at two gateways for five places, two thirds of them with content that was stored already | 5 succeed. The others leave no file and remove none, and succeed with their idempotency keys once the quota is lifted. |
| The shared fence | 40 deletes, each just after the retention was raised, beside other deletes that keep the fence fresh | Each keeps its version. |
| New and changed tests | Most 20 times and 10 times with `-race`, those of whole clusters 5 to 20 times, and the pacer's properties with 5,000 to 10,000 cases, at a load average of 60 to 280 on 32 cores | All pass. |
| Whole packages | 18 packages of the gateway, the link, the coordinator, the peer and the commands, 3 to 6,010 times each, and 8 of them with `-race` | Only the three tests above fail. The shard leader's whole package did not finish in time. |

The following were only read.

| Change | Why it is safe |
| --- | --- |
| A cold start omits a failed candidate. | The other answers must satisfy every quorum by themselves, as after a lost answer. |
| An applied replacement of stores excuses the earlier set. | A voter applies an entry only after a new store has had it, which was already sufficient. |
| A cold start looks for successors if the old stores of a change have lost their logs. | A forced change needs a set without a write quorum, and such a set cannot show a filled read quorum. |
| No append only announces a commit, and background commands wait. | An answer to a heartbeat or a rejection allows the next probe. Each heartbeat and each loss of leadership empties the queue. |
| The wait for a disconnect overlaps the upload, and changes share a fence. | An older fence and an earlier deadline only refuse more. The client is still checked after the wait. |
| Raw system calls on clients' sockets | The checks for a client that has left still get the unwrapped socket. |
| One hash for a shared fetch | The flag is on a buffer that is never reused, and is set only after the check. |
| A search ends at its deadline or rate limit. | A search without a claim gives 503. Only the catalog can answer that a file is absent. |

One check was loosened: the shard leader's simulation now accepts the refusal of an upload that would have to evict an unreadable copy, as the leader's older rule requires. It also accepts that refusal when the catalog has recorded such a copy as lost, although the leader may evict it then.

The checker gained one exemption with its quota rule: a file whose name was refused may end at any time. It therefore does not require that such a file is removed, which the third check above covered once.

## Leads that were not followed

- A partial fixity report has no age limit, and does not name its cluster. A monthly command whose last run was interrupted continues month-old rows, omits the objects that were added before its position, and can exit with 0. The rows have their times, and the command prints that it continues.
- With more than 2,048 peers, a new leader takes its first inventories over five minutes. The copies of a disk that was emptied during the election count for that long.
- In a large cluster, a peer whose two gateways both accept connections and never answer may need about 15 s longer to reach a third. No run had a large reconnect spread together with paused gateways.
- A group can wait for a store at a new address if a forced change is still unapplied, its new store is destroyed, and the only intended store is the emptied one that it retired.
- `bucket set --private-prefix` reports that the keys need a credential, although a gateway with `--public-read` serves them. [Publishing](../docs/publishing.md) says that the flag overrides every bucket's settings.
- `--private-prefix a,b` is one prefix, while `--cors-origin` splits at commas. The command warns that no key has it.
- With more than about 10,000 online peers, a search can end before it has asked a holder. No run measured how often that fails a read.
- A run of the recovery's simulation on further seeds was stopped by its time limit, and gave no result.
- `target_ms` and `reconnect_spread_ms` were checked against released peers only by reading: both are optional fields, whose absence gives the earlier behaviour.
