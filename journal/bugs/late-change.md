# A late change destroyed a later upload

**Found by** two model testers, of the clients and of plain use.

**Symptom.** A gateway paused, or dropped packets, for 10 s during `holdfast rm -r`. The command moved to another gateway and exited with 0, and so did
a new `put`. Then 1 to 42% of the new files vanished. An overwrite reverted alike, and so did a change that had been answered with 503.

**Cause.** Each gateway drew its own operation ID, and the change had no condition. So the shard accepted every abandoned attempt for an hour.

**Fix.** A change can be late in three places, and each has one rule, in `internal/changeguard` and `internal/catalog/changelog.go`.

| Late | Rule |
| --- | --- |
| Between the client and the gateway | All attempts carry one `Idempotency-Key`, or an AWS SDK's invocation ID. The shard applies the first and answers the others from its record. Our client also resets the connections that it abandons. |
| In the gateway, after the client has left | The gateway reads the shard's change counter, then asks the kernel whether the client is still connected, then sends the counter as a fence. The shard refuses a change whose key has a later one. The gateway repeats that for a client that still waits. |
| Between the gateway and the leader | The command has a deadline on the leader's monotonic clock. A gateway that gets no answer waits for that deadline before it answers 503. |

For a delete by hash the file's version is the fence, and for a bucket its version. A move records the source version that it copied, because a
repeated move that deleted the source's current version could remove the last name of two crossing moves.

A model tester then broke the first version of this fix in three ways.

| Case | Cause | Fix |
| --- | --- | --- |
| Cancelled HTTP/2 requests applied when a paused gateway resumed. | A stream's reset leaves the socket open. | The check waits until the server has processed every byte that the kernel has received. |
| After packet loss, curl's abandoned delete applied. | TCP sends the request alone, and the FIN a round trip later. | Before a change that can destroy data, the gateway acknowledges the request and waits two round trips. |
| A late attempt of a copy applied again once its source had changed. | The request's key included the source's hash. | It has only what the request itself names. |

**Rejected.** The content's hash as a condition misses an upload of equal bytes. A plain compare-and-swap lets one of N concurrent writers pass in each
round; here a change counts from its first attempt, so all pass in the second. The date in an S3 signature comes from the client's clock.

**Tests.** `internal/e2e/namechanges`: `TestLateAttemptOfRetriedRequestChangesNothing`, `TestChangeOfDepartedClientDoesNotUndoLaterWrite` and
`TestFailedChangeDoesNotApplyAfterItsAnswer`. `internal/catalog`: `TestFenceRefusesOnlyOvertakenChanges`. `internal/httpserver`:
`TestCheckClientSeesUnprocessedStreamReset`. The late FIN needs a link with latency, so a test covers only the computed wait.

**Cost.** One more linearizable read for each change, and one or two records that last one to two hours. 64 writers of one key made 500 changes a second
instead of 740, in one run on a busy machine. A change whose leader does not answer gets its 503 no sooner than 5.5 s after it was sent.
An unconditional put, a delete and a change of a bucket take up to two more round trips to the client, and at most 1 s more.

**Requests that are all held.** If a proxy holds every attempt and the client gives up, no record refuses them. Our client therefore sends `Holdfast-Replaces`, first with
no version. A gateway answers 428 with the version that the change would destroy, and checks it again under the fence. A held request cannot name a later write.
`TestHeldRequestOfFailedChangeKeepsLaterUpload` shows it for each kind of change, including the delete of a bucket, which the first fix had omitted. A bucket's version covers its first 1,000 multipart uploads. It costs one more request and up to three more reads for each delete or overwrite, and a body of up to 1 MiB is sent twice.
A deadline instead would refuse large uploads behind a buffering proxy. After four refusals the client omits the header, because one of N writers would pass in each round.

**An outage hides the disconnect.** A model tester dropped a gateway's packets for 2 s, interrupted `rm -r` and ran `put`. The reset was lost, so the gateway took a new fence after the `put`.
The named version fixes that for our client. For the others, a gateway that finds the object written over 250 ms after the client's last byte first probes the client by TCP keepalive, and waits for a repeated FIN
(`TestChangeOfSilentClientKeepsLaterUpload`). Such a change takes twice as long plus a second. After 9 s of silence it gets 503, because a model tester's FIN came 20 s after a shorter wait.
The same tester showed that a move took its source from a later `put`; that version is now checked too. Refusing it without a probe failed concurrent uploads of one key on a busy machine.

**Repeated uploads by hash.** Two model testers found that a late attempt pinned a file that had a name by then, and wrote copies that an outage of the catalog then served. The leader now checks the key at the intent, and a recorded key never adds the reference.

**What remains.** For any other client's held request, no fix exists. The gateway gets the same bytes on an open connection whether the client still waits or a proxy has held them, and
must apply the first case. Our client's held request can still create a name that a later delete had removed, repeat a change of metadata, or delete an empty bucket that a later `bucket create` had found; none destroys content. A move's delete of its source that was sent before the disconnect applies within its deadline, even if a script has removed the destination since; the two keys share no shard. A command that the leader proposed before its deadline can commit just after the 503, but
never after a later write. All rules need catalog version 3 and upgraded gateways, and the checks of the socket need Linux.
