# A client that had passed its probes was refused as silent

**Found by** a run of the tests at a load average of 260, in which `TestConcurrentPutsOfOneKeyAllSucceed` failed once. That run's message was not kept.

**How it showed.** With the cluster on one core beside 70 busy loops, one of seven runs got 503 with "the client has been silent for over 9s". With 24 loops, 11 runs passed.

**Cause.** A slow put that another has overtaken [probes its client](late-change.md) for as long as that has been silent, and can then be overtaken again. The silence counted from the request's last byte and included the probes.
It so doubled each time, and the third or fourth probe was refused, although the client had answered every one.

**Fix.** The limit of 9 s counts from the last passed probe, and a probe lasts at most 10 s. `TestPassedProbeEndsSilence` fails without that. Seven further runs beside 70 loops passed, which alone is too few to show the fix.

**Cost.** A put of a busy key can wait through more probes instead of failing. One whose first attempt alone takes over 9 s, and is overtaken, still gets 503.
