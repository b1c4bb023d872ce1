# The probe of a silent client aborted its connection, and ended other probes

**Found by** a run of CI in which `TestChangeOfSilentClientKeepsLaterUpload` hung for 9 minutes, and by a model tester of the design's leads.

**Symptom.** The test waited for a response that never came. Separately, one change of a bulk request got 503 "the client acknowledges no probe", although its client was alive.

**Cause.** A probe shortens the socket's keepalive interval to 1 s, for as long as the client has been silent plus a second. Linux aborts a connection after 9 unanswered probes. So after a silence of
8 to 9 s, which the test reached only on an overloaded machine, the kernel closed the socket before the gateway could answer 503, and the test's filter dropped the reset. A silence of 8.5 s
reproduced the hang at the first attempt. Two overlapping probes each saved and restored the interval, so the first to end stopped the other's.

**Fix.** A probed socket allows 127 unanswered probes. A table counts each socket's probes, and the last one restores the interval. The test's read has a deadline.

**Test.** `TestProbesShareKeepaliveAndOutlastItsCount` in `internal/gateway/changeguard`. The cluster test passes with a silence of 8.5 s.

**Cost.** None that was measured. A dead connection that was once probed ends by its idle timeout instead of by keepalives.
