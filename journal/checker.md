# Checking the promises from outside

**Problem.** Unit tests share the implementation's assumptions. The promises needed a test that knows only the documents,
counts copies on disks, and can still tell a violation from a legal outcome while several faults overlap. The rules were
written before the implementation was read; its source was opened afterwards, to plant bugs and to explain violations.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Linearizability | A general search (porcupine), or interval rules | Interval rules. A file's value is fixed by its hash, so its state is one bit, and reads may be stale during a partition, which a strict model rejects. The rules compare reads with writes, not reads with each other. |
| Copies at an acknowledgement | Inspect the disks after each upload, or sample | Sample every 300 ms, which took 12% of the checker's CPU time. Sampling misses a late copy, so faults make lateness permanent: all but two groups stop, or all peers lose power. |
| Power loss | SIGKILL; trust the pack's watermark; an ext4 image per node | SIGKILL loses no unsynced write, and the watermark is the system's own claim. Shutting an image down without a flush is independent of both, and the image also gives full and stalled disks. It needs root, so it is a flag. |
| Partitions | Packet filters, or proxies | Proxies, which need no root. All nodes share an address, so the kernel is asked which process dialed. |
| Clock skew | libfaketime, time namespaces, a build overlay | Go bypasses libc, and time namespaces do not shift the wall clock. An overlay of `time.Now` remains. |

## Bugs that it found

| Observation | Cause | Rule |
| --- | --- | --- |
| 8 copies at a limit of 5, for 21 s after the holders had returned | A drop needed the volume to stay unchanged during verification, and each conflict doubled the retry delay. | `copy-limit` |
| 6 copies at a limit of 5, without end | A returning holder was dropped per volume. One file without three other groups kept all its other files over the limit. | `copy-limit` |
| 12 repaired copies removed 0.3 s after they were written | The repair onto a wiped holder ran concurrently with the drop of that empty holder. | `no-deletion` |

All three needed a target of 3 or 4, and the first two a departure timeout of seconds. The default settings showed none.

## A repeated upload over the copy limit

At `a3c9e24`, seed 19007 (target 3, spare 2, departure timeout 2 s) broke `copy-limit` once. Four clusters shared six cores.

| Seconds | Event |
| --- | --- |
| 369.7 to 377.0 | All coordinators are paused. Five peers are killed, peer-0 and peer-6 among them, and link again at about 375.6. |
| 376.8 to 385.6 | Cleanup of the file's volume keeps a rejoining holder: the others "are offline or span fewer than 3 churn groups". It backs off, and fails at 377.5, 377.7, 378.3, 379.3, 382.4 and 385.6. |
| 381.0 to 382.0 | The file, which has five copies, is uploaded again. A sixth appears on peer-6, which is in peer-0's churn group. |
| 382.3 to 383.0 | peer-0's copy is removed, at the time of the next cleanup. |

The logs do not name the rejoining holder; that it is peer-0 is inferred from the removal. Its copy did not count for the upload's three groups, so the
upload wrote another. The design lets a rejoining copy exceed the limit until it is reconciled, and the checker allows 5 s for that. But a holder
that is kept for the spread stays rejoining for as long as it is needed, so a longer recovery time would not rule this out. The rule is unchanged.

Commit `f05e3f8` fixes this case. When a rejoining holder has a committed file, the leader counts that file's copies, and offers only as many new targets as the
limit leaves. If those do not give three groups, it refuses the upload. `TestReturningHolderKeepsOnlyTheFilesThatNeedIt` asserts the refusal.
Seed 19007 then had no violation in 1,692,127 requests. That is weak evidence: it ran for 18 faults and never reused an expired holder's slot.

Two other remedies are untried. Resetting the cleanup's backoff when the volume changes would shorten an excess. Accepting a rejoining holder's intact copy
for known content would avoid the refusal, but that holder must then not be dropped on the strength of an older verification.

## Findings at `f05e3f8`

**Repair can still exceed the limit.** A transfer to a holder that has a slot but lacks the file checks no count. To reproduce it, take the final state of
`TestReturningHolderKeepsOnlyTheFilesThatNeedIt` (limit 3) with the volume's first file as the one that needs the rejoining holder. Let the holder that lacks it
accept writes, and take another active holder offline. Repair wrote a fourth copy, and the rejoining holder's was removed 32 simulated seconds later.
`startCompletion` has no count either; that case was not reproduced. Neither was a second gap in the fix: a copy that an upload has written but not
committed is not counted when that upload, or a concurrent one, asks for targets again.

**The fix's refusal does not end by itself.** In the same state, with all peers online, a repeated upload was still refused after seven simulated days. The
rejoining holder stays because the file needs its group, and repair does not start because the file is at `floor`.

**Reads failed after a partition, on separate machines.** Gateway-0, a coordinator and four peers were cut off from 33.0 to 42.4 s. Eleven reads at gateway-1 violate
`readability` with a recovery time of 5 s. The four that the report prints began at 42.8 to 43.1 s and answered 503 after about 3.3 s. Their holder, peer-7, was on
gateway-1's side, and was linked to gateway-0 and gateway-2. The probable cause, which was not confirmed: gateway-0 was responsive again while its old connection
to peer-7 still waited for a TCP retransmission, and the read was not repeated through gateway-2. The recovery time of 25 s excuses these four only by coincidence,
because peer-7's power loss had ended at 18.7 s.

The checker now syncs the removal that the next paragraph describes.

**Seed 20005 failed because of the checker.** `full-disk` on coordinator-1 ended at 65.5 s by unlinking the filler without a sync. A power loss at 67.6 s restored the
filler, which was still on the disk minutes later. The coordinator exited at its next failed log write (`crash`). After its restart it retried Pebble's flush
without end, and never listened. When coordinator-2 restarted too, the catalog stopped, as [the specification](../internal/coordinator/consensus/README.md) describes for one voter down and a second
restarted. The audit had 370 `convergence` violations when it was interrupted, and no other rule was violated. The heal should sync the file system.
Run again by itself, the seed had no violation in 1,258,406 requests.

## Reaching those findings locally

The fixes are in [copy limit](copy-limit.md) and [stalled routes](stalled-routes.md). Local campaigns had found none of the three findings. There were three reasons.

- **The limit was almost never checked after a return.** A returning peer was exempt until the cluster had been free of faults for 5 s, and
  episodes followed each other after 0 to 6 s. Every third episode now ends with 6 s without faults, and `write-limit` needs no such gap.
- **Heartbeats of 0.7 s hid stalled links.** A gateway bypassed a link after 1.5 intervals, and a read gave up only after 3 s.
- **A refusal was always legal.** No rule asked that a stored file can be uploaded again once the faults are over.

All of these ran against the product at `f4870b4`, with 500 reads and 100 writes a second:

| Attempt | Result |
| --- | --- |
| Link stalls at a random gateway, to all running peers, 5 s heartbeats; 2 seeds of 100 s | No violation. Two of three gateways answer from their caches. In the one stall that was examined at the third, every link was silent, and reads waited until the faults ended. |
| The same mostly at the gateway without a cache, and to 2 to 4 of the 4 running peers; 2 seeds | 40 violations of `readability` in one seed |
| `kill:rejoin` at target 3, spare 1; 2 seeds of 100 s | 465 files violate `copy-limit`. 42 writes in one of the seeds violate `write-limit`. |
| The same with the second audit; 1 seed of 70 s | 301 violations of `convergence`; those printed are refused repeated uploads. |

Sequences cost variety: one takes 10 to 35 s, in which independent episodes inject two to eight faults.

### New findings

| Seed | Observation | Cause |
| --- | --- | --- |
| Every seed of configuration 6 | 100 to 770 files with 5 copies at a limit of 4, without end | Repair filled every slot from the two online groups. The third group's holder returned, and could not be dropped. |
| 31012 | 6 copies at a limit of 5, for 12 s | A late append of a pending generation reached a holder that then lost its slot. A later upload resumed that generation, and did not count the copy. |
| 31021 | A copy removed 0.3 s after it was written | A late append arrived between the inventory of an empty holder and its drop. |
| 31016 | 20 files with 5 copies at a limit of 4, until a leader change 7 s later | Inferred: the holders' return cancelled a repair whose last batch was written but not recorded. |

Commit `e6a0184` addresses all four. It keeps one slot for a returning group, and seed 31821 then still had 365 files at 5 copies of 4. Those printed had three
copies in the only group that had been online, and two on returned peers. The design forbids dropping either, and keeping two slots would have left the
file below `floor`. With `spare` 2 the leader keeps both slots. With `spare` 1 that shape is exempt and counted; this exemption was added after a failure. Histories from before the fix still violate `rejoin-limit`.

### Which exemptions are needed

Fourteen recorded seeds were verified again, with one exemption removed at a time.

| Exemption | Violations without it | Now |
| --- | --- | --- |
| Stalls of the checker from 0.5 to 1 s (5 of the seeds). They were 51 of 54 stalls, and each exempted every node for over 5 s. | 0 | Removed |
| `HEAD` from `readability`; any status at a gateway with a fault | 0 | Removed |
| Restored copies from `copy-limit`, for ever | 0 | Until the cluster has recovered |
| All names from `convergence`, once three peers had disk faults | 0 | Only if some file was destroyed |
| A gateway without a lease; listed copies on rotten disks; removal of possibly dead generations | 2; 11; 180 | Kept |
| Slow uploads, reindexed copies, a partition's other side, reads of dead generations or damaged disks | 0 | Kept: each describes a legal history, and the first three have occurred. |

With a recovery time of 3 s, the ten seeds of mixed faults had no further violation. With 1 s, four of them had, so 5 s stays.

## Deciding every key

About 6 keys in 7,750 passed unchecked, because their search took over 10 s. While the catalog is down, dozens of requests for one key
are concurrent, and the search visits their subsets. Dropping unanswered puts that no read observed was already in place.

| Option | Result |
| --- | --- |
| Unique values only, which allows a polynomial check | Not built. Deletes all write the same value, and shared content is what tests reference counts. |
| A longer timeout | Not built. Each further concurrent request doubles the time. |
| Three exact reductions before the search | Built. The slowest of 20,543 recorded keys, with up to 438 accesses, takes 12 ms, or 14 ms with an appended stale read, which forces an exhaustive search. Their separate gains were not measured. |

A value with one write collapses to at most two accesses. An access that contains an equivalent one is dropped. Equal accesses take effect in the
order of their intervals. `TestReducedSearchAgreesWithUnreducedSearch` compares the verdicts on 100,000 seeded histories with ties, unknown outcomes
and corrupted values. The worst case is still exponential: 100 accesses that each overlap half of the others take about 3 s.

## Where the checker was wrong

- **Its proxies cut healthy links.** The first version found a connection's owner in `/proc/net/tcp`, under one lock. On a
  loaded machine the lookups queued up, handshakes timed out after 10 s, and two seeds reported 1,524 failed reads and
  needless repairs. One `sock_diag` query replaced it, and a slow lookup is now recorded as a fault.
- **A partition has two sides.** The rules treated only the named side as impaired. A leader that is cut off with one gateway
  and four peers sees the other eight depart, and cannot tell that from a dead gateway. 109 reports came from that.
- **A copy can return without a transfer.** Bit rot hid an index slot, and the copy reappeared 9 s later above the floor.
  The pack format documents that a peer rewrites a damaged index from memory, which explains it. The rule now excuses a
  copy that returns to the disk on which it rotted, and so would miss a needless repair onto that same disk.

## Review of checks that changed after a failure

A reader who had written none of them planted a bug, or scripted a history, that the earlier check would have caught.

| Change | Finding | Now |
| --- | --- | --- |
| The hub's test heartbeat went from 200 to 500 ms. | Weaker. `TestGatewayFaultIsNoDeparture` watched for 200 polls of 2 ms, which fell from two intervals to under one. A gateway that settles after 1.5 intervals failed at 200 ms and passed at 500 ms. The other tests' limits are in intervals. | It watches for five intervals too. |
| With a lease, `TestReadAfterUploadIgnoresOlderLookup` expects the earlier read to succeed. | That result is linearizable, but the two reads no longer share a lookup. Accepting an older "not found" only under a lease passed. | A third case fails the batch, and has the original expectations. |
| A partition has two sides. | Too wide. Any server beside a peer excused all peers from `floor`, `copy-limit` and `no-deletion`, although a minority commits nothing. | The side needs a gateway and a quorum. Three seeds with only such partitions, two of them with a minority, had no violation. |
| An upload over 0.5 s may add holders. | Sound: a gateway replaces a silent holder after 0.6 s. But the copies had the recovery time to appear even without a fault. | 5 s without a fault. |
| A rotten copy may reappear. | Sound, but it held for every later copy on that peer, even on a new disk, and was not counted. | Only the next copy, on the same disk, and counted. |
| With the bound on late responses, `internal/link`'s two deadline tests went from minutes to seconds. | As strict. Of 16 planted changes, 14 fail both versions. A 10 s `maxDeadline` fails only the old one, because `lateOffset` derived from it; a 4 h `lateOffset` fails only the new one. Without inheritance by a partly sent message, the uplink test failed 82 of 100 runs before and 75 now, and the added test 100. | Unchanged. |
| `TestShortRun` went from seed 5 to 6. | Weaker: no peer expires in seed 6. Seed 5 passed once with the same options, but an unrecorded stall of the disk can expire its peers. | Seed 5 again. |

The first planted bug for listings dropped a shard's error, and was not caught in 24 partitions. It never ran: a listing waits 10 s for
a shard, and partitions last at most 8 s. The planted bug now gives up after 0.3 s as well.

A name cache that ignored its lease was not caught either. At a gateway that was cut off, every worker blocked on a write or an uncached
name. Separate readers of the name that the gateway last found did not help, because the content needs a peer. Reading only that name's
metadata gave 2 violations in 60 s of partitions, and none in a later run: writes move on to newer keys within 1.5 s. Some puts now go to the key that a
gateway last found.

Ignoring rejoining holders gave 129 violations of `write-limit` before slots were reserved for returning groups, and none afterwards; `copy-limit` caught it
instead. The planted bug now removes the reservation too, and one run of that gave only `rejoin-limit`. So `kill:rejoin` reaches such a write in only some runs.

A peer that does not sync escaped `acknowledgement` in one of two runs. A power loss that approaches the departure timeout lets a lost copy pass as the drop of a
returning one, even if no copy remains. A scripted history confirms that. Requiring three remaining groups for that exemption caught the planted bug in one run, and added no violation to 30 recorded seeds.

## The release check

### Seed 40011

`make check` with seeds 40000 to 40020 ran at `cc79b39`: 16,006,392 requests, 605 faults and 4 of `machine-stall`. Twenty seeds passed. Seed 40011, of
configuration 6, had four violations, and lost no data. The causes come from its logs and from the volume records on a coordinator's disk.

| Rule | Observation | Cause |
| --- | --- | --- |
| `copy-limit` | Two files had 5 copies of 4, in four groups. The one that was examined still had them 100 s later. | Another file of its volume was only on rejoining holders, so the state machine refused every drop. |
| `convergence` | Repeated uploads of two files with 3 copies of 4 were refused for a minute. | The same check kept three empty holders in their slots, and four rejoining holders left the free slot to one another. |

A simulated test reproduced the first in 0.1 s. Commit `1c29145` has the [fix](copy-limit.md#reconciliation-that-never-ended). Thirty earlier seeds had not
reached this state, so the passing campaign after the fix is weaker evidence for it than its regression tests.

### Second review of changed checks

| Change | Finding | Now |
| --- | --- | --- |
| The link tests' wait went from 30 to 60 s. | Weaker. The link's write timeout is 60 s too, and releases leaked slots. With cancellations ignored, `TestFullSocketDoesNotBlockReader` passed 3 of 3 runs. | 30 s again; 3 of 3 fail. |
| The cached read tests make three attempts. | Weaker. A read that refuses every second call passed. Wrong bytes and the expected refusals are checked as before. | A further test allows 10 refusals in 2,000 calls. It fails with that bug, and passed 200 runs under load without it. |
| `checkFinalState` exempts a repeated upload. | Too wide. The design allows a refusal, but a request without an answer was exempt too, and no test covered it. | Only a 503, with three scripted histories |
| `selectLimitRule` exempts undroppable copies. | Follows the design's drop rule. From outside, any peer that may have expired counts as returned, which at a timeout of 6 s includes an outage of 1 s. The checker does not read `over_limit_files`. | Unchanged; two more scripted histories |
| `machine-stall` | Not in the design, but a stalled proxy is a real partition. A slow lookup of a connection's owner delays only new connections, yet exempts every node. | Unchanged. It did not occur in the final 31 seeds. |
| Some puts go to the name that a gateway last found. | As strict: no rule changed, and those requests were puts before. | Kept |

### Planted bugs that escaped

No seed was changed. The last figure of each row is from a full `make check-planted-bugs`.

| Planted bug | Change | Violations of its rule |
| --- | --- | --- |
| `OnlySlotsLimitWrites` | `kill:late-rejoin` leaves files at the limit while a slot lacks them, and then puts them below `floor`. | 1,059; 1,065; 509; 850 |
| `NameCacheOutlivesLease` | Four long-lived keys have their own readers and writers. | 8; 7; 7; 4 keys |
| `GatewayLossIsDeparture`, which escaped in one run | 150 s instead of 25 s, for more volumes | 5; 21; 14 |

The earlier, narrower bug, in which only rejoining copies do not count, was planted again. It broke `write-limit` in one of three runs, only `copy-limit` in
another, and nothing in the third, so it is not in the list. Three tests in `internal/shardleader` fail with it.

In one full run, three of 22 clusters did not start, because a proxy's port was in use. The probable cause is a child process that had inherited the
launcher's probing listener until its exec. The proxy now retries.

## Throughput

With one pool of readers, reads of absent files blocked every reader while the catalog was down: ten seeds gave 579,000
requests in 185 s on 8 shared cores. Separate readers for stored files, and more of them at gateways with a cache, gave
2,390,000 in 160 s. Most of that gain is cache hits, which test little, so the report counts them and each rule's applications.

## Earlier campaigns

These ran before the last fixes of release 1.

`make check CHECK_FLAGS=--loop-disks` took 10 min 42 s on 8 cores of a shared 32-vCPU AMD EPYC virtual machine, with real
processes on loopback and the disk images in memory. It reported no violation in 20 seeds. That campaign had no names
and no late duplicates; the shorter one below the table has both.

| Quantity | Count |
| --- | --- |
| Requests | 11,592,297 |
| Of those: cache hits; uploads; deletes | 8,610,028; 117,445; 52,086 |
| Faults, of 54 combinations of kind and target | 394 |
| Acknowledgements checked against disks | 59,387 |
| Reads with a provably reachable holder, all answered | 2,576,693 |
| Failed reads of stored files without such a holder | 18,220 |
| Uploads and deletes in flight when a coordinator's fault began | 2,797 |
| Repair copies | 3,040 |
| Files that reached the copy limit | 3,738 |
| Returns of a third or more of the peers after the departure timeout | 24 |
| Copies dropped from returning expired peers | 663 |
| Copies beyond `target` from uploads that met a fault or a delay | 3,806 |
| Reads of deleted files at a gateway that may have had no lease | 5 |
| Listed copies missing from rotten disks | 6 |
| Files lost | 0 |

```sh
holdfast-lab check --seed 600 --seeds 10 --parallel 5 --duration 80s --read-rate 3000 --write-rate 120 --loop-disks
```

This took 3 min 25 s on the same cores. It found no violation in 2,008,139 requests by hash, 43,824 requests for 3,483 names, and 183 faults.

### At `e635dc5` and `f497164`

```sh
unshare -m make check CHECK_FLAGS="--seed 9000 --parallel 10 --loop-disks --directory /dev/shm/check"
```

At commit `e635dc5`, this reported **no violation in 20 seeds**, none of which had been run before. It took 4 min 51 s on 28 cores of a
shared 32-vCPU AMD EPYC virtual machine, with real processes on loopback and the disk images in memory. Nearly three quarters of the
requests were cache hits, which test little.

| Quantity | Count |
| --- | --- |
| Requests | 12,561,779 |
| Of those: cache hits; uploads and deletes by hash; requests by name | 9,181,219; 135,036 and 75,394; 128,352 |
| Faults, of 56 combinations of kind and target | 396 |
| Acknowledgements checked against disks | 61,201 |
| Names checked for linearizability | 8,069 |
| Reads with a provably reachable holder, all answered | 2,613,014 |
| Failed reads of stored files without such a holder | 26,295 |
| Uploads and deletes in flight when a coordinator's fault began | 4,386 |
| Copies destroyed by faults | 5,215 |
| Repair copies | 2,473 |
| Files that reached the copy limit | 2,845 |
| Returns of a third or more of the peers after the departure timeout | 31 |
| Copies dropped from returning expired peers | 241 |
| Copies beyond `target` from uploads that met a fault or a delay | 4,377 |
| Reads of deleted files at a gateway that may have had no lease | 2 |
| Listed copies missing from rotten disks | 19 |

At the same commit, `make check-planted-bugs` caught all 15 planted bugs in 2 min 24 s. The 19 end-to-end tests of S3 and names passed,
with `aws`, `rclone` and `chromium`. With `-name-fault-count 9`, their linearizability test checked 3,356 operations. All of those were
answered, so that run did not exercise a change whose outcome is unknown.

That campaign had no listings, multipart uploads or cached names. At commit `f497164`, a smaller one with them found no violation in
855 listings, 847 multipart uploads, 744 keys and 84,039 requests by hash, on two shared cores of the same machine:

```sh
holdfast-lab check --seed 7500 --seeds 3 --parallel 1 --duration 50s --read-rate 300 --write-rate 100
```

Commit `e635dc5` also ran on 13 separate virtual machines, set up from the [deployment guide](../docs/deployment.md)
without systemd: 3 coordinators, 3 gateways with HTTPS and 12 peers, with `target` 3 and `spare` 3. Four power losses, one of them on every
server and peer, two partitions and two one-way partitions caused no violation in 338,276 requests.

### At `a3c9e24`

```sh
unshare -m holdfast-lab check --seed 19002 --seeds 4 --parallel 4 --operations 500000 --read-rate 30000 --write-rate 150 \
    --clock-skew-source . --loop-disks --directory /dev/shm/check
```

At commit `a3c9e24`, ten new seeds gave [one violation of `copy-limit`](#a-repeated-upload-over-the-copy-limit), and none of any other rule. They were this
command, the same with `--seed 19006`, and seeds 19000 and 19001 without clock skew. They saturated 6 cores of a shared 32-vCPU AMD EPYC
virtual machine, with real processes on loopback and the disk images in memory. Two thirds of the requests by hash were cache hits, which test little.

| Quantity | Count |
| --- | --- |
| Requests by hash; cache hits among them | 5,337,222; 3,547,028 |
| Requests by name; listings; multipart uploads | 258,179; 10,487; 10,896 |
| Faults | 536 |
| Acknowledgements checked against disks | 36,737 |
| Keys found linearizable; keys left undecided by the search's 10 s timeout | 10,553; 7 |
| Reads with a provably reachable holder, all answered | 792,906 |
| Failed reads of stored files without such a holder | 19,064 |
| Repair copies | 7,507 |
| Files that reached the copy limit | 5,832 |

### At `f05e3f8`

```sh
unshare -m make check CHECK_FLAGS="--seed 20000 --parallel 10 --loop-disks --directory /dev/shm/check"
```

At commit `f05e3f8`, **19 of 20 new seeds had no violation, and one failed** because of a [bug in the checker](#findings-at-f05e3f8). The 19 took about 6 min on a
shared 32-vCPU AMD EPYC virtual machine, with real processes on loopback and the disk images in memory. Three quarters of the requests by hash
were cache hits, which test little.

The same commit ran for 125 s on [13 separate virtual machines](../internal/lab/check/README.md#a-cluster-on-other-machines) with 22 AMD EPYC cores in all: 3 coordinators, 3 gateways,
12 peers on 6 machines and a client, with `target` 3, `spare` 3 and seed 21000. Its faults were four power losses (all peers, all coordinators, all gateways,
two peers), two partitions and a one-way partition. It had **no violation with the recipe's recovery time of 25 s, but 9 to 11 failed reads violate
`readability` with 5, 10 or 15 s**.

| Quantity | 19 seeds | Separate machines, 25 s |
| --- | --- | --- |
| Requests by hash; cache hits among them | 12,573,445; 9,327,879 | 497,746; 282,643 |
| Requests by name; listings; multipart uploads | 260,578; 12,369; 12,848 | 18,223; 957; 919 |
| Injected faults | 442 | 7 |
| Acknowledgements checked against disks | 53,777 | 5,308 |
| Keys found linearizable; keys left undecided by the search's 10 s timeout | 7,750; 6 | 505; 0 |
| Reads with a provably reachable holder, all answered | 2,633,877 | 55,702 |
| Failed reads of stored files without such a holder | 34,442 | 1,580 |
| Repair copies | 2,989 | 166 |
| Files that reached the copy limit | 2,618 | 9 |

`make check-planted-bugs` last ran at `36ecf86`, and caught all 19 planted bugs.

### From `5771cb2` to `fadd425`

```sh
unshare -m bin/holdfast-lab check --seed 31070 --seeds 5 --parallel 5 --duration 130s --read-rate 600 --write-rate 100 \
    --clock-skew-source . --loop-disks --directory /dev/shm/check
```

**Seeds 31045 to 31074 had no violation.** They ran in six such batches, on commits from `5771cb2` to `fadd425`. The first batch had
`--operations 500000 --read-rate 30000 --write-rate 150` instead, and the second `--write-rate 130`. They shared 10 cores of a 32-vCPU AMD EPYC virtual machine with other runs, with real processes on
loopback and the disk images in memory. Cache hits test little.

| Quantity | 30 seeds |
| --- | --- |
| Requests by hash; cache hits among them | 5,633,168; 3,168,650 |
| Listings; multipart uploads | 22,938; 23,081 |
| Injected faults; `machine-stall` | 780; 12 |
| Acknowledgements checked against disks | 185,767 |
| Keys found linearizable; undecided | 17,028; 0 |
| Reads with a provably reachable holder, all answered | 1,516,221 |
| Failed reads of stored files without such a holder | 22,268 |
| Repair copies | 23,907 |
| Files that reached the copy limit | 13,253 |

At `6d36224`, all 22 planted bugs caused violations, but two broke only other rules than their own, so `make check-planted-bugs` failed:
the peer that does not sync, and writes that only the slots limit. The last run on [separate machines](#at-f05e3f8) was at `f05e3f8`.

The rules then excused and counted two open findings.

| Finding | Condition | In the 30 seeds |
| --- | --- | --- |
| A file stays over the copy limit. | It needs more than `spare` returned peers for three churn groups, or all its copies span fewer than three. | 668 files |
| Uploading a stored file again keeps answering 503. | Its copies span fewer than three groups, and the limit leaves no room for more. It stays readable. | 1 file |

## False reports in the release check

Seed 43001 at `1c29145` (spare 2, departure timeout 20 s, 1,889,114 requests) first gave 26 violations of `acknowledgement`. A rejoining peer dropped its copy at 251 s, as it
restarted after a power loss. The rule accepts that as a drop only if three groups have copies that no power loss removed. Those copies vanished at 302 s, at the end of another
power loss, but because a client had deleted the file at 298.5 s. A copy that outlived the drop and vanished after an acknowledged delete now counts as remaining.
`TestRules/DropBeforeDeleteDuringPowerLoss` has the case. The same history then had no violation.
The first version of that change accepted any delete that may have applied. A review showed that a delete answered with 503 then hid a real loss
(`FailedDeleteExcusesNoPowerLoss`). One gap remains: an unsynced copy on an expired peer passes as a drop once repair has restored three groups.

Seed 44011 gave 25 violations of `floor`. A rejoining holder's copy was last sampled at 81.673 s, and the new copy appeared between 81.490 and 81.892 s. The rule
counted a copy as reachable if it lasted until the start of that window. The volume's Raft log has the confirmed drop first, then another transfer, and then this one,
and a volume runs one transfer at a time. A copy must now last until the window's end. The drop did cause the repair, which is a documented cost.

Seen on separate machines without a violation at the usual recovery time, and not changed:

- During a one-way partition, six reads took 6 to 8 s. In the four examined, only new repair copies were reachable, and a gateway repeats its lookup only after every cached holder fails.
- After all peers lost power, uploads were refused for about 3.5 s after they linked again. The probable cause is that `accepting` is corrected only by the next ping.
- After a one-way partition healed, one gateway counted 6 of 12 peers as online for 16 to 19 s. This was not diagnosed.

## The campaigns of release 1

```sh
unshare -m make check CHECK_FLAGS="--seed 41000 --parallel 11 --loop-disks --directory /dev/shm/check --keep"
unshare -m bin/holdfast-lab check --seed 40011 --seeds 10 --parallel 10 --configuration 6 --duration 150s \
    --read-rate 600 --write-rate 150 --clock-skew-source . --loop-disks --directory /dev/shm/check
```

**At `fb97d6b`, neither command found a violation.** Both ran on a 32-vCPU AMD EPYC virtual machine, with real processes on loopback and the disk
images in memory; the first took 8 min 14 s. The second repeats the configuration in which the [preceding campaign failed](#seed-40011),
before the fix in `1c29145`. Cache hits test little.

The last column is from `cc79b39`, before that fix, on [13 virtual machines](../internal/lab/check/README.md#a-cluster-on-other-machines) with 22 AMD EPYC cores: 3 coordinators, 3 gateways,
12 peers on 6 machines and a client, with `target` 3, `spare` 3 and no expiry. Seeds 42000 and 42001 ran for 210 s each under power losses and partitions,
and had no violation at recovery times of 5 to 25 s. At 3 s, six successful reads were too slow.

| Quantity | 21 seeds | Configuration 6, 10 seeds | Separate machines |
| --- | --- | --- | --- |
| Requests by hash; cache hits among them | 18,248,716; 13,215,986 | 1,676,270; 762,543 | 2,433,309; 1,469,310 |
| Listings; multipart uploads | 23,555; 23,569 | 14,885; 14,680 | 4,212; 4,274 |
| Faults | 559 | 301 | 16 |
| Acknowledgements checked against disks | 163,776 | 130,483 | 21,428 |
| Keys found linearizable; undecided | 12,443; 0 | 6,562; 0 | 1,688; 0 |
| Reads with a provably reachable holder, all answered | 6,173,872 | 624,482 | 1,436,878 |
| Failed reads of stored files without such a holder | 42,102 | 8,216 | 5,135 |
| Repair copies | 27,572 | 19,769 | 4,127 |
| Files that reached the copy limit | 13,958 | 15,436 | 54 |

The fixed product also ran seeds 44000 to 44020 with the first command (14,407,256 requests), and seeds 43000 and 43001 on 13 virtual machines
(3,139,628 requests, 19 faults; the second with `spare` 2 and a departure timeout of 20 s). They have no violation under today's rules. Two of them first
failed because of [errors in the rules](#false-reports-in-the-release-check), which were corrected afterwards.

`make check-planted-bugs` depends on timing: of two runs on this product, one caught all 22 bugs by their own rules, and one failed a case. The 20 end-to-end tests of S3 and names passed
with `aws` 2.36, `rclone` 1.73, Chromium 156 and `ffmpeg`, and none was skipped.

| Exemption | 21 seeds | Configuration 6, 10 seeds |
| --- | --- | --- |
| Files over the limit whose returning copies may not be dropped | 268 | 1,851 |
| Repeated uploads refused because three groups would exceed the limit | 0 | 15 |
| Copies beyond `target` from uploads that met a fault or a delay | 8,328 | 4,700 |
| Copies that reappeared on rotten disks; listed copies missing from them | 9; 0 | 7; 0 |
| Reads of deleted files at a gateway that may have had no lease | 3 | 0 |
| `machine-stall` | 0 | 0 |

The first two rows are limits of the product that do not end by themselves. All those cases had `spare` 1 and a departure timeout of 6 s.
The report has no count for five exemptions: a rejoin during other peers' faults, restored copies, a partition's other side, dead generations and names of
destroyed files. The 21 histories also pass with each of them disabled in turn.

## Campaigns with rollbacks

These were the first runs with restores, old disks on a quorum and membership changes, and without the exemptions for lasting excess and refused uploads.
They used real processes on loopback and disks in memory, on a 32-vCPU virtual machine that other work kept at a load average of 80 to 260.
Rates were therefore low: 150 to 300 reads and 50 to 60 writes a second. About a third of the requests were cache hits.

```sh
holdfast-lab check --seed 50200 --seeds 20 --parallel 10 --duration 60s --read-rate 150 --write-rate 50 --convergence-timeout 25s \
    --faults restore,old-disk:quorum,old-disk:all-coordinators,old-disk:lagging-minority,membership,kill:rejoin,kill:late-rejoin,kill:sole-rejoin
```

| Product | Seeds | Faults | Requests | Failed seeds | Violations |
| --- | --- | --- | --- | --- | --- |
| `6ee1266` | 50000 to 50007 | All, without loop disks | 264,190 | 1 | 1 |
| `6ee1266` | 50100 to 50111 | Rollbacks, membership | 224,514 | 6 | 440 |
| With findings 1 to 3 fixed | 50100 to 50111 | The same | 239,243 | 1 | 2 (finding 4) |
| The same | 50200 to 50211 | Rollbacks, membership, rejoins | 376,332 | 2 | 3 (finding 4) |
| `3213872` | 50000 to 50019 | All, with loop disks | 517,067 | 1 | 1 (finding 5) |
| `3213872`, with finding 5 fixed | 50200 to 50219 | Rollbacks, membership, rejoins | 524,401 | 2 | 2 (findings 6 and 7) |
| With finding 6 fixed | 50300 to 50307 | Rollbacks | 120,897 | 0 | 0 |

None had clock skew, and `make check` with its 10 million requests was not run.

| | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 1 | Six copies at a limit of 3, indefinitely. In seed 50110 the file came back after a 204, and the shard answered 503 for every absent hash. | The lost history had deleted a file and uploaded it again into the same volume. An upload after the rollback gave the earlier generation new copies. `recover` preferred those, and the catalog refused, because removing the later generation covers the earlier one. After the delete, the unrecorded copies looked like a new rollback. | Within a volume, `recover` keeps the later generation. It also repeats a merge that met a running upload. |
| 2 | 404 with a reachable holder (seed 50108) | The other holders had expired, one witness is too few to record a file, and the recovery ended. | The catalog remembers verified files with too few witnesses and answers 503 for them, so the gateway asks the peers. |
| 3 | 404 while all holders were expired (seed 50100) | The rule contradicted the design, which ends a recovery once every unexpired peer is inventoried. | An exemption, which the report counts. Two scripted histories show that it covers neither a reachable holder nor a file in the backup. |
| 4 | An upload was refused indefinitely. | A second rollback undid a delete, and `recover` ignores tombstones of a file that was acknowledged again after the first. Every holder refused the generation, and every request spent its four rounds on the same holders. | Such refusals do not count as rounds. |
| 5 | Status 500 from CompleteMultipartUpload | An error in the recorder. A slow completion starts with 200, as in S3, and the SDK reports the `ServiceUnavailable` in its body as 500. | The recorder uses the error code. |
| 6 | A file was readable after a 204 (seed 50202). | Inferred from the timeline: between the delete's lookup and its commit, `recover` removed the restored generation, and later recorded one in another volume. The delete took the file for deleted. | The catalog aborts such a delete, and the gateway starts it again. |
| 7 | Four copies at a limit of 3 (seed 50207) | The coordinators' loss interrupted an upload, which left one copy. `recover` reports it as unconfirmed, and may neither record nor remove it. A later upload does not count it. | An upload of the content now records the copy first, and `recover` merges it if the content is stored already. |

Wrong guesses, and rejected options:

- For 2, the first fix remembered those files only while an expired peer was not inventoried. Its test still got 404, probably because the backup's roster
  lacked the holders. They are now always remembered. The cost: a lying peer that kept a deleted file can keep it readable after a rollback, until it is uploaded and deleted again.
- For 2, keeping the whole recovery open would let one peer turn every 404 of a shard into 503.
- For 4, clearing the mark of a repeated acknowledgement at each rollback would let the first rollback's tombstones delete a live file. So such a
  file stays on record without copies, and answers 503 until it is uploaded or deleted again.

### Scripted planted bugs

The earlier suite was unreliable because random faults had to reach each bug's state. With a script for each, the first run caught 21 of 25:

| Planted bug | Why it escaped | Change |
| --- | --- | --- |
| `TwoGroupsSuffice` | Placement has its own constant, and refused the upload. | The overlay changes both. |
| `InventoryIgnoresLosses` | Probably the audit's reads, which report a missing copy. Only the last listing is checked. | It is now `CatalogIgnoresLosses`, which ignores both sources. The narrower bug is a gap of the checker. |
| `GatewayLossIsDeparture` | With `spare` 1 and two reachable copies, the policy keeps the last slot, so the result depended on the placement. | `spare` 3 |
| `ExcessIsNeverTrimmed` | A violation of `copy-limit` skipped `rejoin-limit` for that file. | Both are checked. |

At `3213872`, two consecutive runs caught all 25 by their own rules, with no violation without the overlays. They took 184 and 109 s, with 13 cases at once.
The slow recoveries that were [seen on separate machines](#false-reports-in-the-release-check) remain undiagnosed.

### Review of the simulation's oracle at `6ee1266`

| Change | Finding |
| --- | --- |
| Committed slots and unconfirmed removals block an upload. | The design counts both. But the oracle now learns slots from the leader's commands, so a needless reservation on an online peer that later departs excuses a refusal. |
| A denied copy counts again only when it is revealed. | Sound: no protocol can find it. |
| The floor is at most the limit minus the blocking peers. | Weaker than the design: a blocking peer with a reachable copy is subtracted, and also counted as reachable. Subtracting only the other blocking peers passed 100 seeds. |
| Deleted tests | The test that a deleted file's returning copy counts did not depend on slot order, and is back as `TestDeletedContentCountsItsReturningCopy`. |

## Campaigns after the read path's rewrite

The checker's files had at most 1.5 MiB, so they reached no second block, no response on disk and no player. It got `--media`, `--uncached`, `--uplink`,
the fault `cache-damage`, and no exemption. `bit-rot` now skips the disk cache, whose many files would take nearly all flips.
The runs used disks in memory, on a 32-vCPU virtual machine at a load average of 80 to 220.

```sh
unshare -m holdfast-lab check --seed 70900 --seeds 8 --parallel 4 --duration 80s --read-rate 8000 --write-rate 50 \
    --media --uncached --uplink 100Mbit/s --loop-disks --convergence-timeout 30s
```

| Fixed findings | Seeds | Difference from that command, besides rates and times | Requests | Violations |
| --- | --- | --- | --- | --- |
| None (`54d4f06`) | 70000 to 70007 | The earlier checker, no loop disks | 1,140,059 | 0 |
| None | 70100 to 70103 | Faults of gateways, peers and links; no loop disks | 262,986 | 17 (finding 1) |
| 1 | 70200 to 70203 | | 564,894 | 3 (finding 2), 2 (finding 3) |
| 1 | 70300, 70301 | Cache damage, gateway kills, paused peers; no loop disks | 229,415 | 0 |
| 1 | 70400, 70401 | 5 Mbit/s, no loop disks | 65,702 | 1 (finding 4) |
| 1, 2 | 70500 to 70507 | | 1,482,808 | 0 |
| 1, 2 | 70600 to 70603 | Only `--uncached` | 1,309,426 | 0 |
| 1, 2 | 70700 | 3 Mbit/s, cache damage and killed peers; no loop disks | 71,045 | 12 (finding 4) |
| 1 to 3 | 70800 to 70807 | | 3,062,039 | 0 |
| 1 to 3 | 70900 to 70907 | | 2,467,302 | 0 |
| 1 to 3, on `5fba989` | 71000 to 71003 | Clock skew, and mostly faults of gateways' disks | 1,444,779 | 0 |

In the 32 seeds from 70500 on, without 70700, the gateway without a cache served 70% of the successful reads by hash, and 3,064 responses had over 8 MiB.

| | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 1 | A player got 64 KiB, where the documented minimum is 128. The bytes were right. | The owner gets the offset rounded down to a chunk. | The response's end depends only on that chunk. |
| 2 | 503 after 0.14 s with a reachable holder (seed 70203) | New holders ended a fetch whose holders were all suspect, and the read repeated it only once. A test with several changes gives the same error. | The fetch continues at the newer location, up to four times, and keeps its chunks. |
| 3 | A refused upload left two of three copies, and two repair copies were removed within a second (seed 70202). | Inferred from the logs: the gateway had reached no holder, so the leader evicted an intact copy to free three slots. That job outlasted the request, and repair refilled the slots. A test reproduces the first eviction. | The job reads a failed holder's copy, and keeps it if it is intact and one of three readable groups. Repair waits for the job. |
| 4 | Exact responses of 2 to 17 MB took 11 to 30 s. | The load exceeded the uplinks, and `readability` allows 10 s at any size. | None. The rule and the documented overload behaviour disagree here. |

For 3, the first fix kept every copy that the catalog took for readable. The random fault simulation then refused an upload because of a holder that kept losing its copy.
Only four refusals for saturated uplinks were seen, in seed 70401, so that path is hardly checked.

Two planted bugs no longer applied and were ported. `DiskCacheIsTrusted` and `PlayerLengthIgnoresOwner` are new. One run caught all 27, with no violation without
the overlays. `make check-upgrade` passed before and after the fixes.

### Review of changed tests since `7fb7be6`

| Change | Finding |
| --- | --- |
| The uplink test retries refused reads. | Weaker, as the documented refusals require: only that error, and only in the phase at 120% of the capacity. The limit's check is unchanged. Nothing bounds the share of refusals, and retries have no delay. |
| The stable holder's least share is 37% instead of 40%. | As strict: 37% follows from the new bound of 500 ms on every read. |
| Deadline checks use the largest request's instead of the last one's. | Stricter from above; a last deadline that is too short now passes. The late read's check uses the last one again. |
| `--max-in-flight` | The default is still 4,096. The new reference workload has its own bound of 16,384. |
| `TestMassReturnVerifiesEachCopyOnce` rounds down to whole files. | As strict: a seventh verification still fails it. |
| `TestPlanRepairsKeepsInvariants` allows the last slot if no holder is departed. | Narrower, and right: the planner had that exception before. |

## The catalog log

Five exemptions for rollbacks are gone, and that of a restarted gateway no longer covers its wait for readiness. `availability` and `versions` are new. Each cluster was real
processes on one machine, with three or four clusters on four shared cores, the default retention, and at most 1,000 reads a second.

| Seeds | Faults | Requests by hash | Violations |
| --- | --- | --- | --- |
| 1 to 4 | Old disks on all coordinators, absent or emptied stores, a lost minority | 271,000 | None |
| 9 to 17 | All but those that need loop disks, `strace` or a skewable build | 1,176,000 | One file broke `copy-limit` and `rejoin-limit` in seed 16. |
| 19 to 22 | Restores, old and empty disks, changes of servers, an impaired minority | 422,000 | None |

In seed 16, a peer removed a deleted generation, and a partition delayed the commit of that removal. The peer returned on an old disk. Its inventory skipped the copy, whose removal
was still pending, and the commit followed, so the copy stayed until the hourly inventory. That order is inferred from the history and the code;
`TestRemovalThatOldDiskUndoesBeforeItsCommitIsRepeated` reproduces it. The leader now repeats the inventory of a peer that reconnected during a request. Letting the inventory
remove such copies itself was rejected: on a read-only disk, every inventory would then fail.

Wrong guesses:

- `availability` never applied during a fault in seeds 1 to 4, because each power cut followed a replaced disk so closely that a cold start could still need every server. Those
  sequences now wait 12 s first. In seeds 9 to 17, the rule then applied to 2,862 requests during a server's fault.
- `ApplyPrecedesStores` and `ColdStartIgnoresStores` were expected to break `name-order`. The catalog stops answering instead, which breaks `convergence`. `OneStoreIsReadQuorum` does lose names.

## Short seeds after the fixes of references and takedowns

Commit 7b897f43, three clusters on five cores of an overloaded machine, with `--duration 50s --read-rate 1500 --write-rate 80` and clock skew. That is a quarter of the requests of `make check`.

| Seeds | Requests | Violations |
| --- | --- | --- |
| 1 to 21 | 2,565,000 | One file broke `repair-storm` in seed 19. |

That file was acknowledged 35 ms before a quorum of coordinators was paused and wiped. Its eight copies arrived, and one holder lost its disk 3 s later. That holder got the file again 9 s after that,
although seven copies were reachable and the floor was six. [The gateway had dropped its report of that copy](bugs/completion-reported-as-repair-storm.md). The file never had more than `target` copies.

An earlier run of seeds 1 to 3 with the flags of `make check` was stopped after 15 minutes, because [its takedowns never completed](bugs/takedown-never-completed-beside-many-uploads.md). No rule limits a takedown's time.
