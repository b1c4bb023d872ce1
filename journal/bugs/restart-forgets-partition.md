# A coordinator's restart during a partition started repairs

**Found by** a model tester, who cut off one of two gateways and 18 of 24 peers for 55 s, and restarted the coordinator after 30 s.

**Symptom.** 17.4 MB of repair for 18 MB stored, although no peer left. Without the restart, nothing was copied.

**Cause.** The [set of peers behind the partition](partition-starts-repairs.md) was only in memory. A new view took every peer that the near gateway lacked for offline.

**Fix.** The roster passes the view each peer that the uptime history had online in the last 10 minutes, and offline for under 10 s since. Once every gateway has answered or failed,
those that none lists are behind the partition of each silent gateway that the view has never reached, if they are at least eight and a quarter. The wait ends 10 minutes after the history
last had one of them online, or for any of the other reasons.

**Option that lost.** Making every absent peer unknown while a gateway was never reached needs no history. But each restart would then stop all repairs for 10 minutes, for as long as a dead gateway is registered.

**Tests.** `TestPartitionOutlastsRestartOfCoordinator`, `TestRestartResumesNoOtherPartition`, `TestLoadPassesPeersThatWereNotSeenToLeave`.

**Cost.** If a quarter of the peers leave while the coordinator is down, and a gateway is silent, their repairs start up to 10 minutes after its stop. If no coordinator recorded anything for 10 minutes, there is no wait.
