# A directory did not show its cluster or its store

**Found by** a model tester, on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| One coordinator on a trial's disk halted every group, and the accepted loss then installed the trial's catalog. | A directory was bound only to its address. | Coordinators and gateways record a fingerprint of the key, and exit with 6 under another. | `TestServersRefuseDirectoryOfAnotherCluster` |
| A coordinator that a staging cluster had removed was added. Its tombstones made the voters delete their replicas. | The same, and the check of `coordinators add` read only open replicas. | The same. The check also refuses a coordinator whose removal names none of the cluster's, which covers a staging cluster with the same key. | `TestRemovedCoordinatorJoinsOnlyItsOwnCluster` |
| A store with a new address replaced a healthy store, so it was two of three. | Stores are identified by address, and the old one still led to it. | A store records its addresses and announces the former ones, which the coordinators retire. | `TestFormerAddressIsRetiredUntilAnotherStoreAnnouncesIt` |

An answer needs no field for its cluster: a connection already proves the key, and the start now proves that the directory is that key's. A random ID for each store would have needed the coordinators
to remember its earlier address across their restarts. The store's own list does not.

**Cost.** A gateway's data directory can no longer be reused for another cluster without emptying it.

**Not fixed.** Nothing in a replica derives from the key, so a directory of an earlier release is bound to the key of its first start under this one. If it is another cluster's, the groups halt as before,
but the accepted loss then exits with 6 and lets the operator choose. The same holds for a second `init` with the same key and addresses.
