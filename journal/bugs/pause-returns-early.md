# A test's pause returned before the process had stopped

**Found by** a model reader of the tests, when those of silent clients failed 6 of 60 runs on a loaded machine.

**Cause.** `SIGSTOP` is delivered asynchronously. `PauseNode` returned once it was sent, and the node could still serve a request. The checker slept 50 ms instead, before it
copied a disk or cut its power.

**Fix.** On Linux, `childprocess.Process.Pause` waits until every thread has stopped. So does the reference workload's pause of a process group. The checker's `read-errors` had
the same mistake: it resumed a peer once `strace` had attached to the first thread, and now waits for all. `Kill` and `Stop` already waited for the exit, and `SIGCONT` takes effect before
its system call returns.

**Test.** `TestPauseReturnsAfterProcessHasStopped`, which failed on each run without the wait.
