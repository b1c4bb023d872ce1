# A probe of a client ended before its answer

**Found by** a model tester. With eight clients that changed one key on loopback, about one probe in 400 failed, and a connected client got 503.

**Cause.** A probe lasted a second plus the connection's idle time, and the kernel sends its first keepalive a second after the latest data. So the answer had twice the idle time.
That was 20 ms once probes [began after 10 ms](silent-client-undid-prompt-upload.md) instead of 250, which is less than the delay of the kernel's timer.

**Fix.** A probe lasts long enough to leave its answer half a second, as before that change.

**Cost.** An overtaken change takes up to 1.5 s more instead of 1 s.

**Test.** `TestProbeLeavesHalfASecondForItsAnswer`.
