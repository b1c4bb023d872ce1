# Two hung destinations delayed most of a source's last copies

**Found by** a model tester, as a lead: two hung destinations of ten delayed 45 of 60 last copies by about 30 s. In the shard leader's simulation, it was 52 of 60.

**Cause.** A shard runs at most four transfers from a source, and a gateway abandons a destination only after 30 s. Each peer could receive four last copies at once.
Transfers to healthy peers ended and those to a hung one stayed, so the hung ones soon held all four.

**Fix.** A peer that receives one of the shard's last copies counts as busy for the next. A last copy still never waits: it takes a busy peer if no other is suitable.

**Cost.** A last copy can go to a peer that the policy ranks lower, while a better one receives another. The effect on the expected loss was not measured.

**Test.** `TestHungDestinationsDelayOnlyOneLastCopyEach`, in virtual time. It was not run on real processes.

## What remains

A repair's [extra destinations](../repair-transport.md) go on without a hung one. Where the slots permit none, four hung destinations still take a source's four transfers: 54 of 60 last copies wait in `TestFourHungDestinationsLeaveSourceToOtherLastCopies`. One suffices where the source's backlog allows its shard only one transfer, although other shards then use the uplink.
The leader sees no progress within a batch, so it cannot tell a hung destination from a slow source. Two further changes were considered, and not built:

- Freeing an overdue transfer's share of the source's budget would let a slow source reserve slots for all of its volumes.
- An earlier abandonment would reject working peers, because a gateway sees only whole parts, and one takes 4 s at 2 Mbit/s.
