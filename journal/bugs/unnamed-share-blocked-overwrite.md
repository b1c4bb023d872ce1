# A refused or interrupted move made an overwrite of its source fail

**Found by** a model tester, on real processes. It was a regression of [shared charges](../shared-charges.md), and is in no release.

**How it showed.** In a full bucket without retention, an overwrite with as many bytes got 403. That lasted for about a second after a move of the key had got 409, and until the sweep after a gateway was killed during such a move.

**Cause.** A move adds a share before it commits its destination. The overwrite took that unnamed share for another name, so it counted no bytes as freed.

**Fix.** A write that fits only by ending a charge first aborts and removes the charge's other shares, up to the first that is in use (`removeOtherUnnamedShares`). A failure there gives 503.
The charge's lock still decides whether the bytes are freed, so the quota holds.

**Test.** `TestOverwriteIsRefusedOnlyForSharesInUse` fails without the fix. It also has a share in use, and the late copy of an aborted move.

**Cost.** One more read for such an overwrite, and up to two commits for each other share that it examines. It needs the shards of those shares' names.
A concurrent move or undelete starts again if its share is aborted, also by a dry run of such an overwrite.
