# Costs grew with shards times gateways

**Found by** a model tester, by reading, and confirmed for quotas and bulk requests at 84 shards. All seven still held in part after the first fixes.

| Symptom and cause | Fix | Test |
| --- | --- | --- |
| A write under a quota read every shard six times, and failed with any of them. | [Credits](../quota-credits.md): 4 calls. | `TestWriteUnderQuotaNeedsOnlyItsShard`, `TestCreditsKeepQuotaExact` |
| Each gateway released the same references of a shard. | One gateway owns each shard's releases, and the requests share its next run. | `TestRequestsOfManyGatewaysShareOneRelease` |
| Each scrape asked every shard for its status. The report missed that it also asked each for its usage, and read the whole peer table. | One gateway reads both for all. Other gateways' requests share at most 250 status calls a second, and still see every earlier commit. | `TestCallsPerOperationAndIdleSecondAreBounded` |
| Each busy gateway scanned all buckets four times a second, and did not repeat a failed refresh. | Shard 0 answers from memory that none has changed. A refresh is repeated every 250 ms. | `TestScanOfBucketsIsEmptyOnlyWhileNoneHasChanged`, `TestUnchangedBucketsAreNotScannedAgainAndFailedRefreshIsRepeated` |
| Bulk changes for a shard without a leader took all slots, and waited after their client had left. | Each shard has its own. A wait ends with its request, or after 10 s without any result of that shard. | `TestBulkChangesWaitOnlyForTheirShardAndTheirClient` |
| When no peer had room, each due volume scanned all peers under the uploads' lock. The report blamed the trust probe, but the policy's searches cost far more. | A plan finds the largest room once, and the peers to probe once. With 30,000 peers and 1,000 volumes, `BenchmarkPlanWithoutRoom` fell from 28 s to 3 ms. | `TestPlanWithoutRoomSearchesNoCandidates` |
| Each shard's poll made a releasing peer walk its whole index. | It examines only that shard's excess volumes. | `TestReleasePollExaminesOnlyVolumesOfItsShard` |

A first version of the planner's fix remembered each size that had failed. Volumes are ordered by risk, which falls with their size, so 994 of 1,000 still scanned.

`TestCallsPerOperationAndIdleSecondAreBounded` counts a coordinator's calls at 84 shards and four gateways:

| Operation | Calls |
| --- | --- |
| Upload by name, with or without a quota | 4 |
| Anonymous read, cold | 3 |
| Delete | 2 |
| Move | 13 |
| Listing | 85 |
| Purge | 91, because any shard may have a pending move to the name |
| 16 scrapes at once | 588 |

**Cost.** A silent owner delays a scrape by 1 s and a release by 3 s, once in 10 s. A delegated status request waits up to 4 ms for each shard. At 84 shards, up to 5,376 bulk changes run at once, instead of 2,048.

**What remains.** A gateway that lacks a shard's lease delegates nothing, so an outage still costs shards times gateways. A bulk move or purge also waits for its file's shard, and holds its slot meanwhile.
