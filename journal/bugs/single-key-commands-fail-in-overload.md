# Changes of single keys failed in an overload

**Found** earlier, and listed as a known issue without a test.

**How it showed.** In an overload, `mv`, `cp`, `rm` and `undelete` of one key exited with 4 after their usual attempts, while `put` and the recursive commands slowed down.

**Cause.** Only the requests of a batch's tasks were retried in an overload. A single key needs no task, and neither do the lookups and listings before and between tasks.

**Fix.** The context of every command that has a batch grants those retries. They keep the idempotency key, so a change applies once.

**Test.** `TestChangesOfSingleKeysFinishInOverload`.

**Cost.** In an overload that does not end, such a command fails after a minute instead of seconds. `--timeout` shortens that.
