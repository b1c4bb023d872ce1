# Servers did not heal, or did not say so

**Found by** model testers of the catalog and of the code's assumptions.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A log store with a missing or truncated table, or a damaged manifest, failed for ever. | Pebble does not mark those errors as corruption, so the store was not replaced. | Any failure of `pebble.Open` that the system has not caused is damage. | `TestDamageIsFoundWithoutARequest` |
| Two coordinators on disks from the time of a halt stopped the later history. | Only a Raft message ended a halt, and none is sent before a cold start has a majority. | A state query carries the accepted loss's ballot too. | `HaltedOldDisksFollow` in `consensus` |
| An emptied coordinator reported 200 although it was its shards' only voter. | Its health check covered only the replicas that exist. | It is 503 while the directory assigns it one that it lacks, and names `restore`. | `TestEmptiedSoleVoterIsUnhealthy` |
| A coordinator without a free descriptor panicked. | Pebble has no error path for the opening of its next log. | That is repeated, like a write to a full disk. | `TestLogIsOpenedOnceADescriptorIsFree` |

**Cost.** None that was measured. An emptied sole voter still needs `restore`, because no replica is left to start its group.
