# `make check` after the fixes to the fourth release

Each seed ran once, with the flags of `make check`, three at a time on real processes. They used 8 of 32 cores, on a machine whose median load average was 260. A seed took 5 to 10 minutes.
The first run was stopped after seed 12, so that the others had the stricter checker. The seeds that it had just begun have no result.

| Commit | Seeds | Load average at each seed's end | Requests | Violations |
| --- | --- | --- | --- | --- |
| `9dc40cd5` | 1 to 12 | 121, 124, 149, 271, 247, 286, 243, 242, 348, 259, 273, 259 | 17.1 million | None |
| `2ec18237` with `ff3dd770` and `a8bd10ae` | 13 to 21 | 201, 445, 196, 268, 253, 199, 195, 262, 304 | 13.9 million | **One of `repair-storm`, in seed 14:** [a delayed write](bugs/delayed-repair-write-adds-copy.md) |
| `6989be73` with the fix of that write, `28d68183` | 5, 7 and 14 again | 225, 270, 240 | 6.6 million | None. A seed does not fix the timing, so that does not show the fix. |

No file was lost, and no answer was wrong. [The fourth release's failures](make-check-with-new-features.md#open-failures) of `copy-limit` and `delete-visible` did not recur.

## The last product change

At `37fba265`, all 21 seeds ran once, seven at a time, beside CI and other clusters. The load average was above 300 on 32 cores when both failures occurred. **19 seeds passed.** None of the 29.4 million requests lost a file or got a wrong answer.

| Seed | Violations | Reading of the history |
| --- | --- | --- |
| 1 | One of `repair-storm` | A link stalled while twelve peers were down, which left a file with two reachable copies. Nine seconds after the stall, a peer that had not restarted stored a ninth copy, within the limit of twelve. That fits [a delayed write](bugs/delayed-repair-write-adds-copy.md#without-a-restart), but no log names the write. |
| 8 | Nine of `convergence` | The last fault ended at 160 s. The checker recorded a stall of the machine at 288 s, and the shards then had elections. The violations that were read are 503s of the final audit at 292 to 297 s, whose lookups timed out. Starved coordinators are the probable cause. |

Neither seed was run again, and no full run had an idle machine. `make check-upgrade` passed from all four releases at that commit.

A model tester who wrote none of the fixes checked 196,566 requests under 225 faults at that commit with another checker, and found nothing undocumented. Its targeted races found [three wrong answers after an accepted loss](bugs/refused-delete-purged-versions.md).
At `bcd985f7`, it also saw content stay readable after its purge once in about 6,500 trials. That did not repeat, and was not traced.

## Exemptions

| Exemption | Result |
| --- | --- |
| A wiped holder gets an initial copy again | Removed with [its fix](bugs/completion-reported-as-repair-storm.md). No history of seeds 1 to 12 had used it. |
| A purged file stays after an undelete that changed nothing | Removed: a purge now [aborts unnamed references](bugs/interrupted-write-keeps-purged-content.md). Seeds 13 to 21 had 11,392 purged files, and each was gone. |
| An excess beside a sole reachable copy; a read after a 202; copies beyond `target` from a slow, repeated or faulted upload; `RequestTimeTooSkewed`; an eviction after read errors | Kept. The design allows them. |
| 503 from a restarted gateway | Kept. [That bug](bugs/restarted-gateways-serve-nothing.md) is open. |
| The recovery time, stalls of the checker, rotten copies, second generations, content whose name a quota refused | Kept. The history cannot show more. |
| `repair-progress` accepts three copies beside absent peers | Kept, and still wider than the policy: it has no end after four departure timeouts. |

The shard leader's oracle [no longer excuses](bugs/upload-beside-unreadable-copy.md) a refusal beside an unreadable copy. It has two other allowances that the fourth release lacked, which follow the specification: a removal after
[a recent denial](reading-of-tests-after-b7445b89.md#a-change-of-the-reviewer-to-the-simulations-oracle), and [a dead generation](bugs/dead-generation-of-live-content.md) below the floor.

`TestLongUploadKeepsItsClientWaiting` is back, with the Ruby SDK's short interval. Still missing are a configuration with target 8 and floor 3, and an I/O error during `recover`. `--media` on slow uplinks was not run again.

## Planted bugs

At the second commit, the checker found 70 of the 72 planted bugs, and no script broke a rule without its bug. The other two had no effect in their scripts:

| Planted bug | Probable cause | Change |
| --- | --- | --- |
| `NotFoundWithoutCatalog` | The only read came within the gateway's lease, and needed no leader. | The script also reads 32 files after the lease. |
| `EmptySlotsBlockRepair` | An upload now avoids peers that report too little space, so they had no empty slots. | The overlay also ignores those reports. |

Both then broke their rules in one run each, and no rule without the overlay.

At `1d8e33ab`, on a busy machine, `make check-planted-bugs` failed with 70 of 72 again, for two other bugs. With `OneStoreIsReadQuorum`, the catalog stopped answering, which broke `convergence` instead of the expected rule. `CopyReportsAreDropped` broke no rule.
Each then broke its rule in two of two runs. So their scripts depend on timing, which was not fixed.
