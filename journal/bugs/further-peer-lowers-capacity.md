# A further peer lowered the capacity

A model tester ran 5 peers of 50 MB and 7 of 5 MB. The [capacity](../capacity.md) was 5.0 MB, and 45.6 MB once a small peer had left. The refusal advised adding peers.

**Cause.** Three terms depended on the whole population, so one peer could lower what the others counted for.

| Term | Before | Now |
| --- | --- | --- |
| The peers that must each hold all files | Three, but `floor` from 12 to 18 members on | Three |
| The bound on a report over 2 TB | Ten times the median, which a small peer lowers | Ten times the third-largest |
| The needed copies | From the mean online share by space, which one large, often absent peer lowers | Each peer's copies have a weight of at least 0, by its own share |

**The weight** is the tangent of -log(offline share) at the share that needs `target + spare / 2` copies. A mean of tangents is the tangent at the mean, so a large cluster keeps its limit, by calculation within 2% between 8 and 12 copies. The logarithm itself was rejected without a run: a few always-on peers would dominate it, although they fill first. In simulations of three generated traces with 1,000 to 5,000 peers and of `synthetic-evening`, sampled every 100 hours, the limit changed by at most 0.4%.

**The price.** Three peers alone must accept what each can hold, so they still do among many small ones. Files beyond the small peers' space then have only as many copies as there are large peers. Three false reports lift the limit, where it took half of the peers. A bound of `floor` large peers for every size would avoid both, but one tiny peer would then block a small cluster.

**Tests.** `TestFurtherPeerOrLargerQuotaNeverLowersLimit`. Two cases of `TestCapacityLeavesRoomForMassDeparture` contradicted that property: three large peers among tiny ones now hold their own size, and two peers claim a petabyte instead of five.
