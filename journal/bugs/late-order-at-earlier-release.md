# A peer of an earlier release obeys a removal order however long it waited

**Found by** a model, while it fixed the same bug in current peers with order tokens. It is open, and ends with each peer's upgrade.

**How it shows.** The order waits in the socket of a suspended peer. The other holders lose their copies meanwhile, and the peer removes the last one when it resumes.

**Why the leader cannot fix it.** Such a peer obeys an order on the content of the order and of its own disk alone. Once the last byte is in its socket, whatever the leader sends, such as a fence or a reset, arrives
behind it. Splitting an order into steps only moves that to the last step. So the leader can only withhold every eviction and drop from these peers. Then a returning holder keeps its file over the copy
limit for ever, which also blocks that file's repairs, and no such peer can leave or lower its quota. That breaks a promise in ordinary use, to cover a case that takes the loss of all other copies.

**What bounds it.** The order was sent only after other copies were verified, and from then on the leader removes nothing on the strength of that copy unless the peer has confirmed a fence. So a late order leaves the same copies
as a prompt one would have. The same copies are therefore lost in a run without any delay, in which the other holders fail just after the removal, and no promise covers that.

**Test.** `TestOrderThatWaitedAtPeerOfEarlierReleaseKeepsLastCopy` is an expected failure.
