# Two tests assumed which peers hold a file

**Found by** models that ran the tests on a busy machine. In both cases the product was right.

`TestReturningExpiredHolderIsDroppedOnlyOverLimit` failed in 3 of 32 runs. It required that the returning holder loses its copy, but the policy keeps the best three of the four.
In a failing run with the costs printed, all four sets had three groups, and the policy chose the lowest cost, 13.057 against up to 13.099. The test now requires that exactly one reachable
copy goes, that the catalog and the disks agree, and that the offline holder's copy stays.

`TestRecoveryAwaitsHoldersThatLeaveDuringVerification` once ended with five holders, not three. That did not recur in 106 runs. It does if the first `recover` finishes before the holders
are killed, and they return a second apart: the file is then below `floor`, and the launcher restarts peers without their uplink limit, so two repairs finish. The other peers now stay off until
the holders are back, and the same timing leaves three. The test again requires exactly three holders, and also three disks.
