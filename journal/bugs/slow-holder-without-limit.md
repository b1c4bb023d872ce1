# A holder that was too slow to read, and had no limit, counted toward `floor`

**Found by** a model developer, as the remainder of [a wider bug](useless-holders-count.md).

**Symptom.** A file stayed on three holders, of which one needed two minutes for a chunk.

**Cause.** Only a peer's own report could show it as slow. An audit reads in the background, so its timeout also describes a healthy, busy peer, and was no result.

**Fix.** After an audit that took 20 s, the leader asks for one chunk in the foreground, where it takes turns with clients' reads. A peer that misses 20 s three times, and answers a ping after each,
is marked as slow: it does not count, and gets no new copies. A timely audit of at least half a chunk ends the mark, as do six hours without a new failure.

**Tests.** `TestSlowHolderWithoutLimitStopsCounting`, `TestBusyHolderKeepsCounting`. The mock peers' uplinks now delay audits and direct reads too.

**Cost.** Up to three chunks after each slow audit. The mark is not replicated, so a new leader finds the peer again.
