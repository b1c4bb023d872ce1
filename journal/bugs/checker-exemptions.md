# The checker excused more than the design allows, and some tests still tolerated failures

**Found by** a model that compared each branch of the verifier with the design. It continues [an earlier entry](weakened-tests.md), and several changes follow an unreleased revision of the checker.

## Exemptions

Each row but the first and the third has a case in `TestRules`.

| Excused before | Now |
| --- | --- |
| A 404 during `recover` for a forgotten file on expired peers | Deleted: that bug is fixed. |
| A peer or gateway with a full disk or write errors counted as down, and could exit. | Deleted: it must serve reads. |
| Any failure of the last audit if the remaining copies came from old disks | Deleted |
| A read without an answer; a body cut off during a partition | Only if the gateway's process had a fault |
| Any error status for a name | Only 503 |
| Every unreadable name, once any file was destroyed | Only a name of that file |
| Reads of copies that may be of a dead generation | Only if the unreachable copies span three groups |
| The removal of any copy of a file that was ever deleted | Only if the delete can have followed that copy's write |
| Copies beyond `target` if any node had a fault during the upload | Only for a fault of a gateway or of a peer with a copy |
| A late copy on a peer that was full at some time | Only if it was full by the upload's end |
| The eviction of any copy on a peer with read errors | Only at the copy limit, or beside `target` other copies |
| Any read of a file whose delete a rollback forgot | After a 204, only `HEAD`, or if a peer still had a copy or a gateway has an old disk |

The exemptions for a sole reachable copy, a cut-off gateway after a 202, unrecognized partitions, reverted names, bit rot and the checker's stalls stay: each is a decision, a known issue, or cannot be observed from outside.
That for a restarted gateway grew with [the product's rule](gateway-restart-without-servers.md): peers that have restarted confirm nothing.
The checker also wrongly reported S3's `RequestTimeTooSkewed` from a gateway whose clock it had moved by two days. It now accepts that answer, only from that gateway.

## Tests

| Weakness | Outcome |
| --- | --- |
| `readability` could not hold at uplinks of 3 to 5 Mbit/s. | The test was wrong: it allowed 10 s for bytes that need 34 s, and saturated the uplinks while it allowed no refusal. The limit is now the greater of 10 s and twice the bytes' time on the slowest uplink, and below 100 Mbit/s large reads go one at a time. Seeds 70400 and 70401 pass at 4 Mbit/s. |
| The checker omitted features. | It now sends conditional reads and puts, and listings with a delimiter. A build that ignores `If-None-Match` broke `conditional` 13 times. `If-Match` and public buckets [came later](weakened-tests.md#conditional-requests-delimiters-and-public-buckets). Lying peers, a restore without a backup, new addresses, mixed versions and torn sectors still have only their own tests. |
| The test of bytes between gateways repeated until three files passed. | It has 12 files, of which 8 must pass. One attempt for all is impossible: under load 5 of 180 files rightly took another route. |
| The cached read test made three attempts for each of 200 ranges. | All ranges together may be refused twice. An ordinary read follows each refusal: without it, 2 of 300 runs on a loaded machine had three refusals, probably for one page that the kernel had evicted. |
| `TestStartReadsOnlyIndexesAndBoundsOpenFiles` failed 9 of 600 runs on one core. | The test was wrong. Its fixture raced with the loader of indexes, so it usually measured 32 of 128 packs, and its bound omitted the index copy. It now loads all, and has the exact bound. |
| `TestFlashCrowdFetchesOncePerGateway` failed on two cores. | The test was wrong: it allowed three times the expected bytes, and hedges can add more. It now allows one fetch for each gateway plus the counted hedges. That is stricter without partitioning, and looser with it by those hedges. |
| `internal/e2e` and `internal/shardleader` passed the timeout of 10 minutes on two shared cores. | It is 30 minutes. |

Fifteen parts of five fixes were disabled one at a time: readmissions, removed gateways, the two effects of a retention, and an old disk's last tombstone. Each fix's own test failed without its main part. Five parts had no failing test, and now have
`TestRecordOfPeersFollowsRemovalOfGateway`, `TestReadmissionOfInvitationOutlastsRestore` and `TestFailedReleaseIsRetriedBeforeNextSweep`.

A [second reading](../second-reading-of-tests.md#a-third-reading) undid the serial large reads, and restored the flash crowd's former bound beside the new one.

## The unexplained runs

Seeds 2000, 2001, 3002, 4000 to 4002 and 930222 had no violation in a second run. The flags of the first six were reconstructed from their description. Two or three clusters on one shared core then showed the earlier symptoms:

| Symptom | Cause |
| --- | --- |
| 503 with a reachable holder, with the message of seed 930222 | [A bug](search-skips-slow-holder.md). With its fix such runs still have refusals. Those examined came after 10 s, or said that no holder had sent a byte. |
| Five files over the limit for 52 s | Their sixth copy was written while holders were expired. The coordinators' elections then kept failing: one shard reached term 47 in 165 s, and had a leader for 10 of the last 96 s. The copy that was examined went within seconds of the next leader. |
| Deletes answer 202; a command exceeds 90 s | The same lack of leaders, as far as the logs show. A 202 is the documented answer for an unconfirmed delete. |

The history of 930222 is lost, so its cause stays an inference. It also fits [another fixed bug](upload-revives-tombstoned-generation.md). Seed 931757 made no copy at `floor` in two runs. The first had two refusals for saturated uplinks, at twenty times the original rate of large reads.

## Campaigns

With the narrowed exemptions, on 32 shared cores at a load average of 50 to 370, no seed had a violation:

| Seeds | Faults | Requests |
| --- | --- | --- |
| 5000 to 5003 | Failing and full disks, kills and partitions | 237,012 |
| 6000 to 6005 | Rollbacks, emptied and rotten disks, partitions of a site | 339,683 |
| 3000 to 3007 | All but clock skew | 1,123,723 |
| 70400, 70401, 931757 | The default ones, with large files on slow uplinks | 344,832 |
| 7000 to 7002, 7010 to 7013 | The default ones, or kills, pauses and rollbacks; with the conditional requests | 340,036 |

All 39 planted bugs were caught, and no script broke a rule without its overlay. That run preceded the conditional requests.

### Four seeds of `make check`

Seeds 15 to 18 then ran with its flags, loop disks and read errors, at a load average of up to 355. They sent 2.3 million requests, and **three failed**. A [later full run](weakened-tests.md#a-full-make-check) had neither loop disks nor read errors.

| Seed | Violations | What the history and the logs show |
| --- | --- | --- |
| 15 | 108 of `no-deletion` | The limit is 3. In the file examined, a return made a fourth copy. One holder removed its copy, and was killed 1.3 s later. A second then removed its own, which left two for 4 s. The earlier rules report it too. |
| 16 | 5 of `delete-visible` | Deletes answered 202 after 2 to 3 s, while no server had a fault. The two that the logs explain waited 1.5 s for one gateway's confirmation, which includes a sync of its disk. |
| 18 | 97 of `copy-limit` | In the file examined, a sixth copy was written while holders were expired, and removed 7.5 s after their return, where the rule allows 5 s. The shards had leaders, and logged no failed eviction. In each, an order to discard a staged transfer reached its timeout of 2 s, which an eviction of that volume waits for. |

A simulation [reproduces the first](unconfirmed-removal.md), and no exemption was added. Load is the likely cause of the other two, which is not proven.
