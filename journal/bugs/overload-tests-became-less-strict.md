# Changes to admission and fetching made five tests less strict

**Found by** model testers, who compared the tests with those of commit 7584cdb5. The tests had been adapted to new mechanisms, and had lost conditions.

| Test | Had lost | Now |
| --- | --- | --- |
| `TestUnreachableHoldersFailWithinSeconds` | The default heartbeat: its mock ended sessions after 3 s instead of 15 s | Runs at the default. `TestReadFailsWhenSessionsOfSilentHoldersEnd` bounds the wait for both intervals. |
| `TestHitsAreServedWhileUplinksAreOverloaded` | A hit during the saturation | Requires one within 1 ms of a dropped read |
| `TestParallelTransfersOfOneClientAreNeverRefused` | An active limit | Requires that the limit was reached, and that twice as many workers get refusals |
| `TestThreeTimesTheCapacityKeepsGoodputAndRefusesQuickly` | Reads on a saturated link | Has that case, with its load and limits |
| `TestPagesAreAdmittedOrRefusedWhole` | The saturated link | Runs for the link and for the CPU |

The cases of a link now report its delay to the controller, which no longer infers it from the reads' durations.

The first of them showed [a regression](silent-holders-delay-503.md).

A model tester also found that no test failed if `putObject` of the name cache ignored an expired lease. `TestLookupThatOutlastsItsLeaseIsConfirmed` does.

## A second review

| Change | Finding | Now |
| --- | --- | --- |
| `TestCongestedGatewayRepeatsFewRequests` summed five rounds | Less strict. Each round sends about 310 requests for 300 reads, so the first could have repeated a sixth of its reads unnoticed. | The sum stays. The first round has its limit of 6% again, for the median of three clusters. |
| The queue on 100 Mbit/s in `TestSnapshotsFillTheLinkAndDelayNoHeartbeat` went from 300 to 400 ms | Less strict. It is 250 ms in 280 of 300 runs, so a rise by half would have passed. | `TestFastLinkUsuallyHasShortQueue` bounds the median of five runs by 300 ms. |
| `TestFailedRequestsLowerNoLimit` was removed | The property still applies. | `TestFailedRequestsGetNoOtherRefused` |
| `TestLateReadIsDroppedOnlyInAnOverload` was removed | A read that has begun is no longer dropped, but an idle gateway must still drop none. | `TestLateReadIsDroppedOnlyAtBusyGateway` |
