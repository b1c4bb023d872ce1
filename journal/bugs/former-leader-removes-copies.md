# A leader that outlived an accepted loss removed every copy of new files

**Found by** a model tester of the operator's tools.

**Symptom.** One site was unreachable, and the operator accepted the loss at another. When the first site resumed without reaching the second, its leader removed all copies of
20 files that it knew as deleted, and that had been uploaded again. It also kept acknowledging names, which vanished when the sites met.

**Cause.** A leader read each peer's position once in its term. Afterwards it overwrote the new history's positions without reading them. A shard that had begun its term without volumes never waited for that check at all.

**Fix.** A leader reads a position before each replacement and after each reconnection of its peer. Every removal needs a reading of most online candidates from the last 3 s. A position outside the history halts the group, as before.

**Rejected.** A peer could remember the highest epoch, and refuse earlier ones. That needs a change of the peers, which update over days, and an order of epochs that holds across restores with wrong clocks.

**Tests.** `TestLeaderNoticesLaterHistoryDuringItsTerm` in `peerposition`, and `TestOnlyRemovalsWaitForPeersPositions`.

**Cost.** A group with changes makes 16 calls a second to peers instead of 8, and one that removes copies about 10 more. The first removal after a pause waits for one round trip. An idle shard makes none.

**What remains.** The former leader can still acknowledge changes for about a second, until its first reading. It is never halted if it reaches no peer that the new history has reached. Stop the former servers before accepting a loss.
