# Review of the third release's known issues

**Problem.** The catalog log removed most of the 50 known issues of `b2fc85d`, and most of their tests with the mechanisms. A row counts as fixed only if its test passes, or one as strict replaces it.
A model that wrote none of that code compared the tests with the diff, and tried to refute the rows that the design calls inherent.

**Method.** Every test that the old README names was looked up in the new tree, and so was every claimed replacement. About 25 replacements were read; the others were checked only for existence.
All modified tests were searched for changed durations, seed counts and skips. The changes to the checker's verifier and to the shard leader's oracle were read.
333 test names disappeared, renames included, and those without a row were not traced one by one.

## Which limits are inherent

| Case | Attempted refutation | Result | Test of the bound |
| --- | --- | --- | --- |
| A repeated or held change without a key | Recognizing a signature [lost an upload](bugs/proxy-repeats-delete.md), and a client's own retry is signed anew. A held request looks like a new one, and a shorter validity only shrinks the window. | Limit | `TestUndeleteReturnsUploadThatRepeatedSignedRequestDeleted`, `TestUndeleteReturnsUploadThatHeldRequestDeleted` |
| A response loses the gateway's disk and every holder | 16 GiB do not fit in memory, and a second local copy only needs a second fault. No reachable copy of the bytes is left. | Limit | `TestResponseThatLosesItsDiskAndHoldersEndsWithoutWrongByte` |
| An upload reveals stored content | Dummy writes would hide the timing, but not the refusal, which the acknowledgement and the copy limit force while all slots are on departed peers. A file ID for each bucket multiplies the copies of one content. | Limit | `TestRefusalForOfflineHoldersRevealsOnlyThatContentIsStored` |
| A holder stops before it confirms a removal | Recording the removal first exceeds the limit if it never ran. Removing only the returning copy fails too: that peer is then recently departed, so its copy counts. | Limit | `TestUnconfirmedRemovalOfSurplusCopyCostsAtMostOneCopy` |
| A destination stops during a write | Staging moves the uncertainty to the activation. `TestSlotOfUnconfirmedRepairCountsTowardLimit` has the same messages and a filled slot. | Limit | `TestSlotOfInterruptedRepairCostsAtMostOneCopy` |
| A program lies about its computer | A tunnel defeats addresses, and one disk can answer three proofs. Only invitations bound the identities. | Limit | `TestFalseComputerIDsGiveAtMostOneGroupForEachIdentity` |
| A long partition | The repairs are inherent, because a destroyed site is as silent. **The excess over the copy limit is not.** No peer need expire while a registered gateway is silent without a stop record. Deletes already await such a gateway, so the operator already has to remove a dead one. Until then, files at the limit would get no repair, which is a cost in durability that needs measuring. | Stays an issue | |
| One of two gateways is slow | The proof covers only measurements between servers. **Peers are a third observer:** each has links to both gateways, and its modem's queue delays both. The median over peers of the difference of the two round trips, against its usual value, names the gateway, and a minority cannot forge it. Not built. | Stays an issue | |

## Tests that had become weaker

| Test | Finding | Action |
| --- | --- | --- |
| A lasting read error during `recover` | The replacement asserted the old symptom. `recover` lists no damaged copies, so `--finish` succeeds and the file answers 404. | The row and its test are back. A fix would list them with `includes_damaged`, and count those of unrecorded files as unverified. |
| A restore with an earlier clock | Removed, and **its margin of an hour had become 1 ms**. Ballots count seconds, so without a log store the new term was `6b4273f1558c0001`, below the replaced `6b4273f166e30001`, on real processes. | The margin and the test are back. |
| A restore refuses an older coordinator; keeps a later gateway | Removed, although their code remains | Ported; both pass. |
| The shard leader's random faults | With `floor` above 3, every file had 14 days instead of 5 to reach it. | Only a file that absent holders may bring back to its target has 14. |
| The power cut | Logged its outage: 0.39 to 0.67 s in eight runs on a busy machine | It asserts 10 s. It still needs root. |
| Three mutations that the recovery's simulation misses | Each was applied again, and fails a table test: `TestColdStartQuorums`, `TestSurveyEvaluation`, `TestBallotsExceedEarlierTerms`. | None. The rules are pinned, but not shown to be necessary. |

These remain weaker:

- The checker's `repair-progress` requires only three copies whenever the reachable copies and all absent peers, holders or not, add up to the target. It does not end that after four departure timeouts, as the policy does.
- The checker's configuration of 8, 4 and floor 3, which upgraded clusters have, became floor 6.
- The upgrade under load logs its pause without a bound, gives its client 20 attempts, and needs the earlier executables. The pause is by design, and the final state is still checked.
- Two lying holders that are alone online decide a forgotten file's location. The test has floor 6; at floor 3, the rule needs only one honest copy beside theirs.
- Deletes, readmissions and removals of gateways are tested as kept by a lossless restore. An accepted loss undoes them, which is a reclassification.
- No test on real processes injects an I/O error into `recover`.

The checker's other new allowances follow the design: 503 from a restarted gateway without a confirmed one, and one fault of a server's disk at a time.

## A raised target grows stored files

The durability rule compares a volume with the cluster's current `target`. Earlier releases applied a raise only to new uploads. No record has the target of a file's upload, and each substitute fails:

| Substitute | Failure |
| --- | --- |
| The number of holders on record | A holder that leaves is dropped, which lowers the target for good: the erosion that the rule ended. An expired holder stays, so its replacement raises the target again. |
| The volume's last placement number | It rises with each replacement, so the growth starts at the first lost copy. |
| `floor + 2` | A cluster with floor 3 would keep five copies instead of eight. |

So the behavior stays, as a documented change. It errs toward more copies, within the limit, and only below `floor`. A fix needs a target in each volume's record, and the upgrade's target for older volumes.
