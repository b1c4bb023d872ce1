# A returning coordinator got all its shards at once

**Found by** the main job at full size.

**Symptom.** 109,000 reads missed in the 15 s around the return of a coordinator and a gateway. The coordinator acquired its 14 leaderships within 31 ms.

**Cause.** Each group returned to its preferred leader by itself, and each new leader takes an inventory of every connected peer through the gateways. How many of the misses that caused is not known.

**Fix.** A coordinator that can still lead a group hands over one at a time, a second apart at 20,000 peers. Transfers away from a fault, or from a removed coordinator, do not wait.

**Test.** `TestLeadershipsReturnOneAtATimeInLargeCluster` in `internal/coordinator`.

**Cost.** The leaderships stay uneven for 10 to 30 s longer in a large cluster.
