# The capacity counts peers, not computers

Open. A model tester ran seven peers of 500 MB on one computer, and four separate peers of 20 MB. The status reported a capacity of 456 MB, and any loss as repairable. About 18 MB fit, since each small peer got every file.

**Cause.** `UpdateCapacity` accepts whatever the third-largest peer can hold (`largeSpace`), [so that a further peer never lowers the limit](further-peer-lowers-capacity.md). It does not check that the three largest are on different computers.

**Smallest fix, not tried.** Take one peer of each computer for `largeSpace`. The sums of space also count each drive as a separate holder, and need the same check.

## False reports

`largeSpace` also escapes the bound on reported space, which is derived from it. Three reports of a petabyte among 1,000 peers of 100 GB lift the limit from 8.1 TB to 912 TB. A fix would cap the trusted size of `largeSpace`.

**Tests.** `TestCapacityCountsDrivesOfOneComputerOnce` and `TestThreeFalseSpaceReportsDoNotLiftCapacity` are expected failures.
