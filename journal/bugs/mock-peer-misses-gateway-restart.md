# A test's mock peer stayed disconnected after the gateway's restart

**Found by** a model developer, in one run of `TestRecoverReportsWhatItCannotRecord` on a busy machine. 16 further runs passed.

**How it showed.** For a minute, `recover` reported two listed peers and no failed one.

**Cause, from that run's logs and the code.** The test restores with another shard count, which restarts the gateway. The mock peer connected only once, and nothing made it wait for that restart.

**Fix.** The mock connects again if its connection has ended, as a real peer does. The assertions and timeouts are unchanged. The test also passes if the first connection is closed on purpose.
