# A write that fitted its quota got 403 during a move

**Found by** a model tester. The last release has it too.

**How it showed.** While an object of 600 kB was renamed repeatedly under a quota of 1 MB, 59 of 60 writes of 5 kB got `quota_exceeded`.

**Cause.** Between a move's first and last step, two shards count its bytes. The write was refused on such a reading.

**Fix.** If a write does not fit a reading, its gateway waits for its own moves in that bucket, holds back new ones, finishes the pending moves, and reads again.

**Test.** `TestWriteFitsDuringMove`.

**Cost.** Each quota check that finds too little space makes three calls to each shard instead of one, and delays that gateway's moves in the bucket meanwhile.

**Still open.** Another gateway cannot tell a move before its delete from a copy, or from an interrupted move, whose bytes must count. That needs a record of the move in the destination's shard.
`TestWriteFitsDuringMoveAtOtherGateway` is an expected failure.
