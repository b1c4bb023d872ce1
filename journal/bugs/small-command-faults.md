# Small faults of the commands

**Found by** a model tester of the clients.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An audit token got 403 from `versions NAME` and `ls --deleted NAME`. | The check for a mistyped name read the object. | It falls back to a listing, as `ls` does. | `TestAuditTokenRunsFsckWithoutClusterFile` |
| `put` and the file browser made a second directory beside one that the Vietnamese keyboard of Windows had written. | They looked only for the given, NFC and NFD forms. | They also look for composed letters with separate tone marks. | `TestListSpellingsHasOnlyEquivalentForms`, and `tone-marks` in `TestFileBrowser` |
| A killed `get` left partial files that no rerun removed. | A verified file gets a random name before its last rename. | That name now starts with the digest of the output's name and content. A run that has that output removes such files, unless they are locked. | `TestRerunRemovesPrivatePartialFilesOfItsOutputs` |

**Cost.** `get` lists each output directory that exists.

**Two regressions of that removal**, which a model reviewer found on real processes:

- A partial file has no lock just after its creation and during its commit. Of five overlapping runs of `get --overwrite`, one removed another's file then, and that run failed. It now succeeds if the output has the right content (`TestDownloadSucceedsIfOtherRunFinishesItsOutput`).
  Keeping the file open until its rename was rejected, because Windows and SMB can refuse that rename. As in the fourth release, a run can still exit with 6 if another has taken its shared partial file and not yet finished.
- A user's copy named `.holdfast-DIGEST-backup.partial` was removed. The name must now end with a random part as `get` writes it.

**What remains.** The commands for a single name and the file browser do not find other mixtures of composed and decomposed letters. That would need a listing of the whole directory for each accented name. `TestCopyReusesPartlyComposedSpelling` is the expected failure.

**Not changed.** Java 17's `HttpClient` gets 411 for an empty upload over HTTP/2, because it ends the stream without a length. HTTP/2 allows that request, and HTTP allows that answer.
The gateway cannot tell it from `curl -X PUT` without a body, which [once emptied objects](success-without-storing.md), and HAProxy passes it on as HTTP/1.1 without a length. The manual now names the case.

## A partial file that outlasts the rerun

**Open.** A model tester ran four overlapping `get` commands, and stopped some of them. In 40 seconds of such trials at 37fba265, their shared partial file outlasted a successful rerun 21 times. No output was wrong, and 9dc40cd5 has the fault too.
For lack of time, the cause was not examined, and no fix or test was built.
