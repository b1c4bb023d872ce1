# The checker missed whole kinds of bug, and some tests had been weakened

**Found by** a model tester that read the journal and the tests of `ba8cc53`, and by the bugs that other model testers found where the checker had none.

**Cause.** No rule asked for progress, no client retried, and some faults were never injected. Tests that had failed on a busy machine had gained retries or skips without a bound.

## New kinds

Each has a script and a planted bug. The script breaks the rule on `ba8cc53` too. That run needs a checker built with catalog version 2 in `wire.NewDirectory`.

| Kind | Planted bug | Violations on `ba8cc53` |
| --- | --- | --- |
| A retried change, then a later write | `RetriedNameChangeAppliesTwice`, `RetriedDeleteAppliesTwice` | 32 of `name-order`; 135 of `not-found` and 153 of `delete-visible` |
| `read-errors` | `ReadErrorIsDamage` | 20 of `no-deletion` |
| `full-peer`, and the rule `repair-progress` | `EmptySlotsBlockRepair`; also `RepairStopsBelowFloor`, which was not run there | 1 of `repair-progress` |
| `old-disk:all-servers` | `PeersAreNoWitnesses` | 5 of `not-found` |

The retrying client found one bug in two of its first seeds: a late attempt of an upload wrote copies after the file's delete, and `recover` recorded them. Model testers
had found the same cause through an outage, and [its fix](late-change.md) ended the violations.

The checker was wrong three times. It took a request for unsent after Go's transport had sent it and redialed. It reported the eviction of a copy that its
peer could not read, although three groups remained; that is now a counted exemption. And it set a tight quota on a peer that had failed to load its packs, which then rightly released volumes.

## Weakened tests

| Weakness | Outcome |
| --- | --- |
| `readability` allows 10 s at any size, and fails at uplinks of 3 to 5 Mbit/s. | Unchanged, and not run again. 17 MB from three holders at 5 Mbit/s need 9 s with no other read, so no product can pass under load. |
| Repairs during a partition were excused. | Narrowed to the partitions that the policy does not promise to recognize, and those with another fault. `PartitionIsDeparture` is caught. |
| A restarted gateway could refuse reads until it reached a server. | Narrowed: with its own disk, the peers must confirm it. `PeersConfirmNoGateway` is caught. |
| A listing could omit a forgotten name before `recover`. | Strict. Only `TestRules` shows that it fails. |
| An unsynced copy passed as a dropped one. | Strict in local runs, which sample each disk just before and after its power loss. Samplers on other machines cannot, so the exemption stays there. |
| Features that the checker omits | A rollback with old gateway disks is added, as are [conditional requests, delimiters and public buckets](#conditional-requests-delimiters-and-public-buckets). Every rule has a planted bug. Lying peers, a restore without a backup, new addresses, mixed versions and torn sectors still have only their own tests. |
| No full `make check` since the changes to slots, rollbacks and reads | [One ran](#a-full-make-check), and found a bug. None ran on separate machines. |
| `InventoryIgnoresLosses` escaped. | Caught. The first audit reads nothing, and the script loses more copies than the leader's audits can find. |
| Any listed copy could be missing from a disk that ever had bit rot. | Narrowed to a copy that vanished during the rot, or that no sample had. |
| `floor` ended at a file's second upload. | It now ends only when a second generation is possible. |
| Copies that may be of a dead generation; stalls of the checker | Kept. `peer inspect` shows no generation, and the proxies run in the checker's process, so its stall is a real partition. |
| The uplink test retried refusals without a delay or a bound. | It waits for `Retry-After`, and allows two refusals for three reads. None of 22 runs had a refusal, so those lines never ran. |
| Race builds skipped two overload cases, and ran 15 of 200 seeds. | Both cases run, and CI runs 200 seeds on 32 cores. Fake-clock tests stay on one thread: the abort is in Go's runtime, and the detector needs no second thread. |
| The hub's heartbeat tests lost healthy peers on the real clock. | They stay on the fake clock. `TestSessionOutlastsPingDelaysBelowSilenceLimit` shows that a delay under two intervals ends no session and one of 3.5 does, which fits the explanation by load. The original failure was not reproduced. |
| The largest Raft command could be interrupted in race builds. | Strict: a proposal must succeed. 20 of 20 race runs passed at a load average above 200. |
| The cached read tests make three attempts. | Kept. `cachestat` itself undercounts, a refusal is legal, and `TestCachedReadIsRarelyRefused` bounds refusals at 0.5%. |
| One lucky file passed the test of bytes between gateways. | Three in a row must pass. All 60 files of 20 runs did. |
| Tests skipped without their programs or kernel features. | `.ci/run` installs the programs, and `testutil.ReportMissingPrerequisite` fails there. The rival's test still skips without SeaweedFS, as do tests that need `cachestat` or free disk space. |
| The rolling upgrade and the planted bugs need flags. | Kept out of CI. They need earlier revisions, or judge by a recovery time of 5 s that a busy machine exceeds. |
| The five-voter vote fence had no reproduction. | `TestDelayedVoteCannotCompleteQuorumWithForgottenVote`. Without the fence, the old disk votes twice and the delayed request gains the third vote. |
| `recover` is unmeasured at the archive's size. | Still unmeasured. |

`TestShortRun` draws from the earlier list of faults, so its seed injects the same ones. The scripted histories of a restarted gateway now read 13 s after the restart instead of 18 s, which is now a violation.

## Campaigns

All ran at 400 reads and 60 writes a second, on 32 shared cores at a load average of 100 to 450.

| Seeds | Faults | Requests | Violations |
| --- | --- | --- | --- |
| 2000, 2001 | Read errors | 23,032 | 29 deletes answered 202. Those printed took 6 to 14 s. |
| 2004 to 2011 | The new kinds, power loss and others | 526,909 | 58 in three seeds. Those examined fit the first two errors of the checker above. |
| 3000 to 3007 | All but clock skew | 529,282 | In 3002, 339 files stayed over the limit for up to 15 s after a return. Their shard had lost its leader without a fault, and the checker had stalled earlier. A second run had none. |
| 4000 to 4005 | Rollbacks, partitions of a site, kills | 266,809 | In 4000 to 4002, which ran together, 64 deletes answered 202 and 3 reads got 503. Uploads and disk samples took seconds then. |
| 4000 to 4002 again | The same, at a load average above 400 | 125,849 | In 4000, 31 deletes answered 202 and 5 reads got 503. In 4001, two deletes answered 202, peers lost their links without a fault, and `recover` passed the checker's 90 s, so the audit failed. 4002 had none. |
| 4000, 4001 a third time | The same, at a load average of about 200 | 124,773 | None |

Overload of the machine is the likely cause of the violations outside the second row: those of 4000 and 4001 came with a lower throughput. [A later entry](checker-exemptions.md#the-unexplained-runs) has the causes.

At `0f48d54`, all 39 planted bugs were caught, no script broke a rule without its overlay, and `make check-upgrade` passed from `e21b538` and from `ba8cc53`.

## A full `make check`

At `f1d504f`, seeds 1 to 21 sent 47,805,521 requests in 36 minutes, three at a time on 32 shared cores, without loop disks or read errors. Twenty seeds had no violation.
Seed 3 had one of `delete-visible`, which was [a bug of the product](late-attempt-intent.md). The checker was not changed.

With the fix, seed 3 alone had no violation in 4,367,292 requests. A seed does not fix the timing, so the evidence for the fix is its deterministic tests. No full run includes it.

## Conditional requests, delimiters and public buckets

The checker sent no `If-Match` and no anonymous request, and its only listing with a delimiter had one key. `conditional` and `name-decided` had no planted bug.

| Rule | Unit test | Planted bugs, with their violations |
| --- | --- | --- |
| `conditional` | `TestConditionalModel` | `CreateReplacesObject` 53, `ChangeIgnoresEntityTag` 53, `ConditionPrecedesCommit` 38, `ReplacedObjectIsNotModified` 30 |
| `delimiter` | `TestListingModel` | `EachShardListsCommonPrefix` 11, `PageRepeatsCommonPrefix` 25 |
| `public-read` | `TestPublicModel` | `PrivateBucketIsPublic` 8, `CloseDoesNotAwaitGateways` 8, `PublicBucketAllowsListing` 4 |
| `name-decided` | | `TestPlantedBugsInChecker` removes two reductions, and the search then times out on 64 concurrent puts. |

The reductions of `name-order` hold only for plain reads and writes, so these requests use keys that one client owns. The cost is that a series ends at a change with an unknown
outcome: no rule would notice a failed conditional put that takes effect late. [The checker's page](../../internal/lab/check/README.md#exemptions) lists what else is not covered.

Eighteen seeds of 60 s had no violation, and so found no bug in the product. They ran at 300 reads and 60 or 120 writes a second, two at a time on five shared cores, without loop disks or read errors.

| Seeds | Faults | Checks of `conditional` | Of `delimiter` | Of `public-read` |
| --- | --- | --- | --- | --- |
| 9000 to 9003 | Restores, old disks | 600 | 54 | 4,916 |
| 9010 to 9015 | Kills, pauses, partitions, stalled links | 1,248 | 114 | 9,870 |
| 9020, 9021 | Old and empty disks of gateways | 417 | 27 | 1,336 |
| 9030 to 9035 | Clock skew, membership, disk faults, restores | 1,127 | 106 | 8,824 |

A check is a whole series for the first two rules, and one answer for the third. Rollbacks excused 14 refusals of public buckets, and no other answer.
