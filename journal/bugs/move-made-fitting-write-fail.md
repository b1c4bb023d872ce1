# A write that fitted its quota got 403 during a move

**Found by** a model tester. The last release has it too.

**How it showed.** While an object of 600 kB was renamed repeatedly under a quota of 1 MB, 59 of 60 writes of 5 kB got `quota_exceeded`.

**Cause.** Between a move's first and last step, two shards count its bytes. The write was refused on such a reading.

**First fix.** If a write did not fit a reading, its gateway waited for its own moves, finished the pending ones, and read again. Another gateway still could not tell a move from a copy.

**Fix and cost.** Both names [share one charge](../shared-charges.md), which replaced the first fix.

**Tests.** `TestWriteFitsDuringMove` and `TestWriteFitsDuringMoveAtOtherGateway`.
