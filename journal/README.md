# Journal

Each entry records one decision: the problem, the options with their measurements, what failed, and the choice. An entry describes the code of its time;
the [manual](../README.md#documentation) describes today's. [bugs/](bugs/) has the cause and the fix of each bug, in a file named after its symptom.

## Placement and repair

- [Placement and repair: a quarter of Carbonite's traffic](policy.md)
- [Durability in the repair decision](durability.md)
- [Hard limits on the wait for a repair, and their cost](repair-safety-rules.md)
- [Evaluation of the policy that replaces lost copies](policy-evaluation.md)
- [First version of the placement and repair policy](policy-first-version.md)
- [Learning churn groups, and placing across them](churn-groups.md)
- [Placement by uplink, and the steady state](uplink-placement.md)
- [Refusing uploads before the stored files suffer](capacity.md)
- [When a repair writes extra copies](extra-destinations.md)
- [60% of the peers away for two days](mass-absence.md)
- [Enforcing the copy limit](copy-limit.md)
- [Ending an excess in few steps](return-of-expired-holders.md)
- [Observations about copies, repeated under starvation](copies-under-starvation.md)
- [Priority for the repair of a last reachable copy](repair-priority.md)
- [The rate of repair: buffers, the leaders' budget, and one read for several copies](repair-transport.md)
- [Resuming a large file's repair](repair-resumption.md)
- [The simulation of repair's progress](repair-simulation.md)
- [Repair bytes of a replayed evening, before and after the fixes of repair](repair-bytes-of-an-evening.md)
- [Recovery after a partition or a killed gateway](partition-recovery.md)
- [Which copies to count](audits.md)
- [Proofs of possession](proofs.md)
- [Verifying every copy](verification-job.md)
- [Leaving, and lowering the quota](leaving.md)
- [Calibrating the trace generator](trace-generator.md)
- [Validating the simulator](simulator-validation.md)
- [The baseline](baseline.md)

## The catalog and its recovery

- [A catalog that never goes back](catalog-log.md)
- [The cost of the catalog log](catalog-log-cost.md)
- [Log stores: storage, replication and choice](log-store.md)
- [An empty log store is no evidence](empty-log-stores.md)
- [Consensus: recovery from old disks, and the write path](consensus.md)
- [Restoring without a loss, and accepting one](accepted-loss.md)
- [The remaining issues after an accepted loss](after-accepted-loss.md)
- [A shard leader that does not reconcile rollbacks](leader-without-rollbacks.md)
- [The upgrade to catalog version 4](cluster-version.md)
- [Confirmation of a gateway](gateway-confirmation.md)
- [Confirming disks and deletes](confirmation.md)
- [Two bugs that only separate machines found](delayed-deletes.md)
- [Names](names.md)
- [Retained versions](retained-versions.md)
- [One protocol for removing content](removal-protocol.md)
- [Changes of many names](bulk-changes.md)
- [Leases of many gateways and shards](leases.md)
- [Lookups, and the rest of a coordinator's CPU](lookups.md)
- [Idle shards, and their default number](idle-shards.md)
- [A catalog of 200 million named files](large-catalog.md)
- [Usage totals that a scrape only reads](usage-totals.md)
- [One class for background work](background-class.md)
- [One memory budget](memory-budget.md)
- [One flow control for all groups](flow-control.md)
- [Credits for quotas](quota-credits.md)
- [One charge for the names of a moved object](shared-charges.md)

## Reads

- [The gateway's read path](read-path.md)
- [Fetching from all holders at once](fetch-scheduler.md)
- [The slowest photos](photo-latency.md)
- [Scheduling reads on scarce uplinks](uplink-scheduling.md)
- [Pacing a peer without a setting](uplink-control.md)
- [Stalled routes to a peer](stalled-routes.md)
- [Finding holders without the catalog](location-index.md)
- [Streams for players, and a page for large downloads](streams-and-download-page.md)
- [The disk cache](disk-cache.md)
- [A disk cache of 2 TB](large-cache.md)
- [The hop between gateways](redirects.md)
- [Routes and caches among gateways](gateway-topology.md)
- [Lookups with 84 shards](lookups-at-full-size.md)
- [Why video downloads started later than in the third release](video-first-byte.md)

## Uploads and transfers

- [Upload throughput](uploads.md)
- [The proof's round trip, the copies of parts, and small uploads](upload-round-trips-and-parts.md)
- [Transfers from the command line](transfers.md)
- [Pack format](pack-format.md)
- [Starting a large peer on a slow disk](peer-checkpoint.md)
- [Bounding a peer's compactions and scrubs](peer-disk-budgets.md)

## Overload and failover

- [Admission by bytes in flight](admission.md)
- [Overload](overload.md)
- [What /healthz says, and how a gateway stops](gateway-health.md)
- [Slow gateways](slow-gateways.md)
- [Stalls after a server fails](failover-stalls.md)
- [Surviving the loss of a site](sites.md)
- [Timeouts in the HTTP API and its client](http-timeouts.md)
- [Admission by link capacity](link-admission.md)
- [Presence, routing and finding leaders](presence.md)
- [Admission by queue](admission-by-queue.md)
- [Connections in an overload](connection-overload.md)
- [One gateway beyond its CPU capacity, after the bug fixes](cpu-overload-after-bug-fixes.md)
- [Repeated requests at a congested gateway](congested-gateway.md)

## A gateway's CPU time

- [The TLS record layer, AES-GCM and the runtime](record-layer.md)
- [Receiving from home links](receive-path.md)
- [The cost of HTTP/2](http2.md)
- [HTTP server](http-server.md)
- [CPU per read](read-throughput.md)
- [The gateway's share of a small uncached read](small-reads.md)
- [One RPC layer](link.md)
- [The cost of a call and of a byte between gateway and peer](link-cost.md)
- [Markers on slow links](markers-on-slow-links.md)

## Staff and operators

- [Takedown, and the index of names](takedown.md)
- [Credentials of least privilege](least-privilege.md)
- [Identities, revocation and key rotation: a design](keys.md)
- [Public buckets and limited credentials](publishing.md)
- [CORS, forms and default requests](s3-browsers.md)
- [S3's versions over retained versions](s3-versions.md)
- [The file browser](file-browser.md)
- [Search, the change feed, and names that look equal](collections.md)
- [Where the dashboard aggregates](dashboard.md)
- [Showing reads, checking a part, and raising the settings](operating.md)
- [Following the docs as a new user](new-user-trial.md)

## Volunteers

- [The volunteer's page](local-page.md)
- [An idle peer's memory](idle-memory.md)
- [Updating 30,000 peers](peer-updates.md)
- [Traffic caps, quiet hours and Windows](volunteer-limits.md)

## Measurements

- [Measuring browsers, busy gateways and failures](browser-workload.md)
- [Runs of the main job with browsers](browser-runs.md)
- [The main job after the new admission](main-job-after-admission.md)
- [Measuring with full-size files over home links](reference-workload.md)
- [Making the main job fit on one machine](main-job.md)
- [The main job with plain HTTP clients](plain-http-runs.md)
- [A fair rival, and a demo without root](rival.md)
- [Load generator](load-generator.md)
- [Swarms, and the walls that they found](swarm.md)
- [The main job at the archive's size: where the time goes](full-size.md)
- [An archive that is computed, not stored](computed-archive.md)
- [From 8 to 64 gateways](gateway-scaling.md)
- [Running the archive's full size](scale.md)
- [Runs of the first release](first-release-runs.md)

## Checks

- [Checking the promises from outside](checker.md)
- [A seeded simulation of names](name-simulation.md)
- [`make check` after takedowns, S3 versions and the new admission](make-check-with-new-features.md)
- [`make check` after the fixes to the fourth release](make-check-after-bug-fixes.md)
- [A history check of takedowns, S3 versions and catalog outages](history-check-of-features.md)
- [A history check of leases, bulk changes and the read path](history-check-of-leases-and-reads.md)
- [The final check of the promises](final-check.md)
- [Where the manual promised less than the requirements](promises-review.md)
- [Review of the third release's known issues](review-of-known-issues.md)
- [Review of the changes since `b350de86`](review-of-last-changes.md)
- [The regression scripts after the catalog log](regressions-after-catalog-log.md)
- [Second reading of the changed tests](second-reading-of-tests.md)
- [Reading of the tests that changed after `b7445b89`](reading-of-tests-after-b7445b89.md)
- [Reading of the tests that changed after `9dc40cd5`](reading-of-tests-after-9dc40cd5.md)
- [Failures of `make test-race` at a load average of 100 to 140](race-failures.md)
- [Repeating a run of a shard simulation](repeatable-simulation.md)
- [The time that CI takes](ci-time.md)

## Replaced by the catalog log

- [Detecting a rollback of the catalog](rollback.md)
- [Restoring a catalog that is older than the peers' disks](recovery.md)
