# The final check of the promises

## Problem

The catalog log, retained versions and the new read path had been checked in parts, on different commits. A model that wrote no product code listed the promises of the requirements and the manual, and checked them on the unchanged programs of `51a8eebd`.

**No run lost acknowledged data or got a wrong answer.** Two finds let one client deny service to others, and both are fixed. One overload script still fails. The scripts are not part of this repository.

## The history check

Each node was a real process in its own network namespace, with the default retention: 3 coordinators, 3 gateways, 12 peers, and 4 to 12 shards. One gateway had plain HTTP and no cache. Two had TLS, HTTP/2, redirects and small caches. Odd seeds had `target` 4 and `spare` 2, so that 12 peers could exceed the limit.

For 170 s, 80 clients recorded every request through the HTTP API and S3. They repeated each change with one idempotency key until its outcome was known. Meanwhile nodes were killed, stopped, paused and cut off, also in one direction and all at once. Single nodes got old or empty disks, all coordinators got old disks, and the disk caches were overwritten at random offsets. The peers' disks were inspected about every 4 s. A separate program then checked the record.

| Promise | Rule | Checks on `51a8eebd` |
| --- | --- | --- |
| 1. Acknowledgement | The next sample has the file in three churn groups. | 12,903 |
| | Nothing is acknowledged while only two groups run. | 360 |
| 2. Exact reads | Bytes, lengths, ranges and hashes are exact, also of cancelled responses, players' ranges and redirects. | 346,500 |
| | A gateway without a fault truncates nothing. | 297,445 |
| | A stored file or retained version never gets 404. | 187,695 |
| | A hash is served after its upload, and by no gateway or ticket after its delete. | 65,129 |
| 3. Readability | A file is served if a holder and the gateway had no fault for 12 s. | 63,056 |
| | After the faults, everything is readable and `fsck --names --verify` passes. | 47,836 |
| 4. Copy limit and repair | No file exceeds the limit in two successive samples. | 389,284 |
| | Each file ends with at least `floor` copies; a deleted one leaves every disk. | 13,951 |
| Names | Keys with seven writers are linearizable, with conditions and listings. The change feed equals their versions. | 310 keys |
| Retries | Each acknowledged write is retained exactly once, and a refused one never. | 9,713 |
| Versions and bulk changes | Listings equal a model of puts, deletes, copies, moves, undeletes and purges. | 186,891 |
| Expiry | A version with a retention of 2 s ends no earlier. Content that other names release stays readable. | 5,400 |
| Takedowns | A complete one is served nowhere, leaves no name despite racing writes, and refuses uploads. | 20,310 |
| Quotas | At one gateway the limit and the usage are exact, and each answer equals its effect. | 5,775 |
| Revocations and public buckets | Every gateway follows the acknowledged state. | 9,945 |

| Commit | Seeds | Records | Faults | Violations |
| --- | --- | --- | --- | --- |
| `c9f304fb` (70 s), `09c97af6`, `b34d51a0` | 1 to 3 | 341,669 | 119 | 0 |
| `51a8eebd` | 11 to 15 | 609,107 | 253 | 0 |

The first two histories lacked the rules of expiry. All ran on four cores of a busy virtual machine, whose host at times took 70% of the CPU time.

To show that the checker can fail, a second mode falsifies the record, and each of the 29 rules that the histories exercised then reports violations. No build with a planted bug was run against this checker.

## The other checks

| Check | Commit | Result |
| --- | --- | --- |
| `make check-planted-bugs` | `51a8eebd` | All 71 are found, and the product passes their scripts. |
| The 145 regression scripts | `51a8eebd` | 127 pass. The other 18 are [below](#regression-scripts). |
| Upgrades from `e21b538`, `ba8cc53` and `b2fc85d` by the manual's steps | `51a8eebd` | All pass. Uploads paused for at most 3.5 s. |
| `make check-upgrade` for those releases | `2042e6aa` | All pass. The known issue's test is skipped, and for the first two releases also `TestOldReleaseGatewaysHaltUpgradeOfOldDisks`. |
| 15 fault scripts: browsers, players, caches, drains, partitions, a power cut, slow uploads, a simulated year | `2042e6aa` | All pass unchanged. |
| Rolling restart, loss of 40% of the peers, random faults and a dead gateway, with 40 peers and 8 gateways | `51a8eebd` | All pass, with 89,400 requests. On `09c97af6` the loss of peers failed: 2.8% of its last requests were late, against a limit of 2%, while the host took 27% of the CPU time. |
| Eight further such scenarios: no fault, failures of leaders, power cuts, a hung gateway, a lost disk, a partition of sites | `09c97af6` | All pass. They were not repeated. |
| CPU overload of one gateway with photos and with small reads, at 2 and 5 times its capacity | `5890f1d0` | Both pass. The client could send only 40% of the fivefold small reads. |
| CPU overload with uploads | `5890f1d0` | **Fails.** Of 7,490 requests a second, 394 were in time, although 786 a second were all in time afterwards. Nearly all others got 503. It ran once, with the capacity of 1,490 that an earlier build had. |

The upgrade script stores files, names, metadata, a link, an unfinished multipart upload and a revoked token with the old release. Two peers miss 60 deletes and return after the upgrade. It ends with the loss of every server, and restores the old release's backup. A cluster on one computer needs the changelog's `settings trial on`.

### Regression scripts

These are the 18 runs that [the earlier entry](regressions-after-catalog-log.md) explains, and each test that it names still exists.

| Runs | Class | Evidence |
| --- | --- | --- |
| 10 | They expect a rollback or a lossy restore. | Each stops in its set-up, at the rollback, the restore or the loss that it expects. Their adapted copies were not repeated. |
| 1 | It expects service from a gateway that started without a quorum. | `known_37_gateway_restart_without_quorum` |
| 1 | Its set-up already failed. | `outage_hides_partly_damaged_copies` |
| 6 | **They are outside those agreed exceptions.** | Copies with the changes that the earlier entry lists pass: `known_13_late_delete`, `known_38_dead_home_gateways` (two runs), `unregistered_gateway_serves_deleted`, `repair_continues_at_floor` and `late_request`. |

The copy of `late_request` reached its trigger in 3 of 8 runs, and passed those. Its one bulk request starts at a random gateway, and only one of the two is behind its relay. `repair_blocked_by_other_file` sometimes fails its set-up, also on `b350de86`; it passed in the final run, and passes with `--floor 3`.

## Finds

| Find | Cause | State |
| --- | --- | --- |
| 1,000 anonymous HTTP/2 connections sent 3.3 MB and took a gateway from 43 to 2,225 MB. | Handlers that waited for a window had no limit across connections, and the 431 had no deadline. | [Fixed](bugs/http2-requests-without-budget.md): 487 MB on `51a8eebd`. The known issues have the remaining limit. |
| Four slow bulk requests of a write-only credential blocked every `rm -r` at their gateway. | They reserved the shared memory for their declared lengths before sending a byte. | Fixed: the command takes 3 s on `51a8eebd`. |
| `make check-planted-bugs` failed. | One bug no longer compiled, one script needed the former `floor`, one bug had no effect within the wait before an eviction, and one broke either of two rules. | Fixed in `09c97af6`. `ReadErrorIsDamage` now also removes that wait, and `EmptySlotsBlockRepair` runs with `floor` 3. |

These found nothing:

- Floods of resets, pings, settings and continuations, data beyond the window, and random frames over HTTP/2 caused no panic, and left the gateway healthy.
- With reads failing on one holder for 11 minutes and on a second for 3, the second kept its copy in three runs. The timer had been fixed by then. On the earlier build the scenario never marked the second copy in time, so it did not show that bug.

One test was narrowed on purpose: `TestSmallHitNeverWaits` became `TestSmallMemoryHitNeverWaits`, because small disk hits now wait at admission. The specification and the known issues say so.

## Wrong guesses

A scenario found private prefixes closed on every route and after six changes of settings. [The review](review-of-last-changes.md) then found that they failed open for another Unicode normalization, and while a bucket was being closed. The scenario had varied the requests' spelling, but not that of the stored keys.

## Leads without time

- A holder whose every read failed stayed on record as a copy for 20 s to over 11 minutes in these runs, although `fsck --verify` had read it. Until then it counts toward `floor`.
- In one run, a holder's read errors ended after 9 minutes, and its intact copy was still marked and was evicted about 80 s later. The repair replaced it.
- A continued fixity report does not check that its earlier rows are recent, or of the same cluster. This was only read.
- The history has no power loss, clock skew, expired or leaving peers, slow links, Safari streams, S3 delete markers or quotas across gateways. It was not run with 84 shards or with the race detector.
- The four hour-long regression scripts and the peers' updates were not run.
