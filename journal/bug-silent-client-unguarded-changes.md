# The check for a silent client misses three changes

**Found by** a model tester, who paused a gateway with boto3's requests in its sockets, and dropped its S3 port's packets. 15 s after boto3 gave up, the gateway resumed and undid later changes.

| Abandoned request | Effect | Cause |
| --- | --- | --- |
| A copy onto itself | Replaces a later upload's type and metadata | `Copy` names the current reference, so `sendUntilFinal` skips `checkSilence`. |
| A copy | Revives a deleted key | `checkSilence` passes for an absent key. |
| DeleteBucket | Aborts a later multipart upload | `deleteVersion` has no such check. |

**Open.** No fix was tried. Left to try: probe a client after any silence, in `checkRequest`, whatever its change replaces. That delays every slow change.

**Test.** `TestCopyOfSilentClientKeepsLaterDelete`, expected to fail, shows the second row.
