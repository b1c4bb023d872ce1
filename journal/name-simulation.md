# A seeded simulation of names

## Problem

Gateways keep names and references in step across shards. Bugs of that class grew from 9 before the fourth release to 42, and several fixes caused losses. Testers found them on real processes,
by killing a gateway within a purge of 2,000 versions or by repeating a race thousands of times. No such run could be repeated, and no fix could be checked against the other interleavings.
[The next protocol](removal-protocol.md) needs a judge that does not depend on references. [The README](../internal/e2e/namesim/README.md) describes the result.

## Determinism

| Option | Result |
| --- | --- |
| A `synctest` bubble with a central scheduler of calls | Not built. Within one step, batchers, `select`, maps and random IDs would still vary, and every later change of the gateway would have to stay deterministic. |
| A fake `gateway.Gateway` behind an interface | Not built. The upload's commit, the delete by hash and the location cache are part of the protocol. The cache turned out to be the cause of one bug below. |
| An overlay of the Go runtime, as in `tools/repeat-simulation.sh` | Chosen. It needs no change of the product. It costs a build of all dependencies, 3.5 minutes of CPU time without a cache, and a new release of Go can need new patches. |

Turning `sysmon` off removes preemption, the handoff in system calls and `runnext` with one constant. The first comparison of 100 seeds showed no difference, which was luck: 12 of the next 320 differed between two processes.
The first guess, the starvation mode of `sync.Mutex`, changed nothing; its patch stays because that mode does read real time. A log of the caller of each random number showed the cause. `select` schedules its timers in the order of their channels' addresses,
and each got its rank among equal timers at that moment. Timers now get it at their creation, and 0 of 320 differed. `TestSeedDeterminesRun` compares 90 seeds, and so misses such a fault with a probability of 3%.

The overlay also lets the clock jump, which the cluster sees as a pause. An idle cluster has dozens of timers a second, and the sweep needs hours. With jumps, a run of eight days takes 45 to 70 ms of CPU time.

## The model

A search for a linearization of the answers was not built. An upload by name, a move and a purge each take several visible steps, and a request that got 503 stays open, so its states multiply.
It would also report only that no order exists, and an expected failure must assert its own symptom. The model instead reads what listings and lookups would return after each commit. So the order of changes is known,
and only their causes are not: it matches changes with open requests, each of which may take effect once.

These first versions of the model were wrong:

- An overwrite with equal content and headers retains nothing, so each upload now has a header of its own.
- An `attach` that is refused can store its file again for some milliseconds, like any refused upload.
- A completion that is refused for a takedown aborts its upload, even if the part was replaced meanwhile.
- Ending a recovery without `holdfast recover` let files end beside their names, after an earlier loss that was not empty.

## Seeds needed

Seeds count from 1. The last column is the number of seeds of 2,000 that show the symptom, before the two fixes below.

| Known issue | Scenario | First seed | Seeds |
| --- | --- | --- | --- |
| The retry of an interrupted delete by hash gets 503 after an undelete. | `deletes` | 278 | 1 |
| After a loss, a refused upload beside a delete by hash keeps the file. | `races-after-loss` | 28 | 8 |
| After a loss, a refused upload before the delete's retry keeps the file. | `deletes-after-loss` | 7 | 5 |
| After a loss, that retry gets 409 although it has purged versions. | `deletes-after-loss` | 233 | 31 |
| With `--trust-disk`, a purge takes the file of a restored name. | `purges-after-loss` | 395 | 9 |
| An `attach` gets 503 after an interrupted delete. | `deletes` | 17 | 17 |
| After a pause, content is served although the delete of its last name has answered. | `purges` | 14 | 39 |

These scenarios limit the operations and the kinds of faults; their order, parameters and timing are random. `everything` and `everything-and-loss` limit nothing, and showed the fourth, fifth and seventh row first in seeds 780, 467 and 1,100, and no other within 2,000.

The first workload was uniform, and found the first, second and third row in 1 or 2 of 4,000 seeds each. Three changes raised that: a request prefers the content of the last or of an interrupted one, a scenario can confine its faults to deletes by hash,
and clients avoid a gateway that is down, at which they had wasted most requests after a crash.

Each of 16 planted bugs breaks its rule within 708 seeds, and 13 of them within 31. Two rules have no planted bug, because today's code breaks them.

## 100,800 runs

7,200 seeds of each scenario took 29 minutes, and 102 minutes of CPU time, while the machine's load average was 150 to 600. The six scenarios without known issues had no violation in their 43,200 runs.
The other eight had one that no known issue explained, which is the last find below. The two unlimited scenarios still showed neither the first three rows above nor the sixth.

## New finds

All but the first are open. None loses content that no client asked to delete.

| Find | Scenario | Cause |
| --- | --- | --- |
| [A repeated completion got 404](bugs/repeated-completion-lost-its-result.md). | `faults` | Fixed |
| A purge, or a delete without retention, answers before its content is gone. | `purges` | `deleteName` ignores a failed release. A repeated attempt gets the recorded result, which has no references, and releases nothing. |
| [A gateway serves content whose purge has answered](bugs/paused-gateway-served-purged-file.md). | `purges` | Its lease has lapsed, so the leader does not wait for it. Fixed for a pause alone. |
| An interrupted delete by hash stays partly done without an undelete too, and has ended the upload by hash. Its retry can answer 204 beside a later `attach`, or purge the version of an upload that began before its decision. | `deletes` | Nothing finishes the delete, and only times order it with writes. |
| For a minute after that interruption, undeletes, copies and other deletes by hash get 503, like the known `attach`. | `deletes` | The deferral |
| After a loss, a delete by hash answers 204 and leaves a restored name or version without its file. | `deletes-after-loss` | It skips an absent file's versions, ignores a deferred `AddReference`, and asks no shard if only the name's had the loss. |
| After a loss, content that was deleted by hash and uploaded again stays without a name. | `races-after-loss` | By the code, the sweep finds an unconfirmed reference from before the loss, and pins the later file. |
| The bytes of a moved object count toward a quota after its takedown, or after an interrupted move, so a write that fits gets 403. | `takedowns` | Only the sweep removes that share: after minutes, or after an hour. |
| After a loss with `--trust-disk`, a move in a bucket with a quota gets 503. | `everything-and-loss`, seed 3,450 | By the code, the object's share stays valid although its charge is lost, because that loss keeps the epoch of the charges. |
