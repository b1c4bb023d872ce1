# A large command could end one leadership after another

**Found by** a model that repeated `TestLargestCommand` under the race detector on a loaded machine.

**How it showed.** In about one run of ten, each leader lost its leadership within seconds of proposing 12 MiB, and the test timed out.

**Cause.** An entry larger than the log's cache of 4 MiB was evicted at once. The Raft loop then read and decoded it from the disk for its apply and for each resend, and sent no heartbeat meanwhile.

**Fix.** An entry counts at most 1 MiB toward the cache's size.

**Tests.** `TestLargestEntryIsCached` and the unchanged `TestLargestCommand` in `internal/consensus`.

**Cost.** A replica can keep four large entries in memory, 48 MiB at most, until later ones replace them.
