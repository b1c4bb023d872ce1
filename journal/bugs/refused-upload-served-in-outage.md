# A refused upload is served by hash during a catalog outage

**Open.** Found by a model tester. An upload wrote two copies and got 503, and the coordinator was killed. `HEAD` and `GET` by hash then answered 200, with the right bytes, and 404 after the coordinator's return. The fourth release does the same.

**Cause.** Without the catalog, a gateway searches the peers, and a peer cannot tell a pending generation from a committed one.

**Why no gateway can decide.** Uploads of one content share its pending generation. Take two histories in which gateway A writes to peers 1 and 2, and refuses the upload. In the second, the client retries at gateway B, which adds peer 3, commits and acknowledges. Then the coordinators, B and peer 3 fail, before A's index has the file. A and the reachable peers have the same state in both, but only in the second must A serve the file.

**The attempt.** A gateway listed each generation whose upload had failed before it sent a commit, and its searches ignored claims of those. That ended the test's wrong answer, but refused the acknowledged file of the second history, so it was undone.
`TestRetryAtAnotherGatewayIsReadableInCatalogOutage` fails with it. Other gateways would also still answer 200.

**Left to try.** A fix needs a synced commit mark on every holder before the acknowledgement: a change of the peers' protocol and format, and one more round of syncs for each upload.

**Test.** `TestRefusedUploadIsNotServedDuringCatalogOutage`, which is expected to fail.
