# A stop did not wait for a balancer that lacked CPU time

**Found by** a run of CI on an overloaded machine, in which `TestRollingRestartBehindHAProxyFailsNoRequest`, `TestGatewaysCanBeRemovedOneAfterAnother` and, earlier, `TestRouteReachesPeerBeforePresenceDoes` failed. Their logs were not kept.

**Reproduction.** Twelve runs of the first on one shared core passed. With random processes of the test paused for up to 0.8 s at a time, two of six failed: an upload got 503 "this gateway has not confirmed the cluster's credentials".

**Cause.** A stopping gateway took a balancer for gone after two missed checks, which is 1.1 s with the shipped HAProxy. It exited and started again before HAProxy had seen one refusal, so HAProxy sent an upload to the new process.

**Fix.** A balancer may be silent for eight of its intervals, up to 5 s, and always for two.

**A wrong first fix** gave 5 s to every client that had probed three times while the gateway served. On a busy machine, the local cluster's own poll at 25 ms met that rule, so two tests' stops outlasted their 5 s.

**Test.** `TestDrainPeriodFollowsProbes/StalledBalancer`. Its case `SilentBalancer` now expects 5.1 s instead of 2.1. The cluster test then passed 15 of 15 runs with the same pauses.

**Cost.** A stop just after a balancer's end waits for up to 5 s.

**Not reproduced.** The other two tests. The second passed 60 runs on one shared core, and 42 with pauses of up to 5 s. The third, as it was before its move to virtual time, passed 1,200 runs on one shared core, and 3,000 with pauses.
