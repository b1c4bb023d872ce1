# `recover` kept a marked generation although a later one was deleted

**Found by** a model tester, on real processes. It is a regression of the fix for [purged volumes](purge-covers-later-upload.md), which stays because that bug lost data.

**How it showed.** Content returned to an earlier term's volume as generation G2, and so got a mark. It was deleted, uploaded as G3 and deleted again. Then the catalog was restored.

| Case | Symptom | State |
| --- | --- | --- |
| All holders of G2 were offline during both deletes. | The file was served again. | Fixed |
| An earlier restore had made the catalog forget G2. | Reads get 503. `fsck` exits with 9, or with 8 like `recover` if one holder still has G2. | Open |

**Cause.** Only a generation's own MAC follows its mark, and no peer had that of G2.

**Fix.** The order to remove G3 also carries the MACs of the file's earlier dead generations that other holders have yet to remove. Those holders would get the same MACs, and the rules of `recover` are unchanged.

**Cost.** Such an order reads up to 256 more manifest entries, and each MAC takes 128 bytes on the peer.

**Still open.** No MAC of G2 is sent if the catalog has forgotten G2, if either generation has the number of a later term than its own, or if 256 earlier generations of the volume await removal.

| Attempt | Result |
| --- | --- |
| In `deleteInheritedFile`, a mark below its own generation yields to a higher generation's MAC with at least its number. | Implemented and dropped. It fixes the open case's test, but deletes an acknowledged upload if the lost history's clock was ahead, which `TestDeleteOfHigherGenerationKeepsUploadAfterClockCorrection` in `internal/catalog` shows. |
| The same for equal numbers only. | Not implemented. It misses the open case, and two histories share a number while it is ahead of their clocks. |

**Tests.** In `internal/e2e/recovery`: `TestRecoverRepeatsDeleteThatAllMarkedHoldersMissed`, and `TestRecoverRepeatsDeleteOfForgottenMarkedGeneration`, which is expected to fail.
