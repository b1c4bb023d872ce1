# Surviving the loss of a site

## Problem

A model's run of `67e65ec4` had 200 million records, 18 coordinators, 36 standalone log stores and 12 gateways in three sites, 30 ms apart. The coordinators were listed with the sites in turn, so each shard happened to have a replica in each site. The log stores knew only hosts. When one site was cut off for 50 s, 15 of the 85 groups had two stores there, and a 16th had no leader. About 940 reads in 10,000 missed throughout, a quarter of the uploads were refused, and `status` failed. The 30 ms alone raised an upload's time from 139 to 371 ms, which this entry does not change.

A design review estimated 400 lines: a site in the directory, a rule for voters, a rank for stores, and a primary site. That was about right for those. It did not foresee the peers' links, the status, or the removal of a destroyed site.

## Decisions

None of these changes the catalog's protocol. They only choose the members to which a leader moves its group.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who records a site | The root group's leader, from the stores' announcements and the coordinators' status. `init`, `coordinators add` and `restore` pass the sites that they see, so that no replica moves twice. | A gateway's registration: it is ignored before the version rises, and standalone stores do not register. |
| A server without a site | It shares a site with no other, so clusters without the flag assign as before. | One common site: the first labelled server would make two sites, and move every group. |
| When voters move | When every coordinator has a site and answers | At each restart with the flag: the groups would move onto coordinators that turn out to share a site, and then again. |
| The voters' rule | A cost of 2 for each other voter in the site, and 1 outside the primary site. Single swaps reach its minimum, and balancing makes no swap that raises it. | A separate algorithm for sites: the rule is applied by replicas, so the old one must stay, and must give the old results. With a cost of 0 it does. |
| Two sites | Every group has most voters and most stores in the same site, so the other may fail. | Most voters in one and most stores in the other: no destruction loses a change, but either outage stops everything. One store in each: a start then needs both. |
| A store in a site that is down | It is replaced only within its site or in an unused one, however long the outage. | Replacing it after 5 minutes, as before: the group would survive one further store's loss meanwhile. But every group would get a write quorum in one site, and would be copied twice, and that site's loss would stop it until the second copy had ended. |
| The default replica count | Still the largest of 1, 3 and 5, but 3 if five would give one of three sites a majority. The sizing table now counts five. | Always 3: cheaper, but five coordinators have promised to survive two failures. |
| Clusters of earlier releases | They follow their coordinators, except three replicas on five or more. | Following always: the sizing table had led to `--replicas 3`, and five might not fit on those disks. No record shows whether an operator chose a number. |
| The status | It is computed from the actual members that are current. `state` keeps its meaning. | From the directory: that would promise a survival while replicas are still being copied. |

### The peers' gateways

Without steering, both gateways of a peer are in one site for 20% of the peers with six gateways, and 27% with twelve (computed). Such a peer notices that site's loss only after one and a half heartbeat intervals and a second.

Peers of every release rank the list that a gateway sends, by a fixed hash. So the gateway omits, for each peer, the gateways that rank between its first and the first in another site. With twelve gateways that is 3% of the pairs of a peer and a gateway (computed), whose bytes an earlier peer relays through its first gateway, in the same site. Listing them under another spelling of their address would have kept them as fallbacks, and was rejected as too obscure.

The first version sent new peers the omitted gateways as a second list. In the first run below, seven reads missed 14 s after a site was cut off, 16 s after another had returned. I inferred, but did not show, that peers had taken their substitute in the site of their remaining link. A gateway now sends the whole order, with the sites in turn, so the first substitute is in the third site.

### A destroyed site

Writing its procedure showed that there was none. The replicas of one dead coordinator go to the other in its site, so `coordinators remove` refused each of them. Excluding silent coordinators from an assignment would need a second rule that later undoes it. Removing several in one change needs none.

## Measurements

`holdfast-lab sites` ran real processes: in each site two coordinators and two gateways, with 16 shards of three replicas and the default heartbeat, and 60 peers, of which a fifth left during the run. The sites' links were emulated below TCP. Half of the requests were by name, the 5,000 preloaded files had 8 KiB on average, and the caches were too small to matter. The client checked each gateway's health every second. A fault lasted 15 to 30 s, and the next began once the status showed every server ready, 2 to 10 s after the return, except while the disk stalled. Its "first 10 s" begin 0.9 s before it, to include the requests under way.

Everything shared four cores of a machine whose other 28 were overloaded, and its one disk. Each row is one run, in the order in which they ran, apart from the first.

| Run | Faults | Reads a second | First 10 s: missed reads, refused uploads | All other time | |
| --- | --- | --- | --- | --- | --- |
| `67e65ec4` | 3 cuts | 400 | 2,573 of 11,806; 119 of 238 | **4,995 of 39,449; 207 of 804** | As in the large run |
| Sites | All 12 | 1,000 | 6,920 of 119,580; 66 of 1,131 | 241 of 246,684; 11 of 2,529 | The tool's clock was a second off, so all but 23 of those reads were under way at a fault. |
| The substitute in a third site | All 12 | 1,000 | 6,731 of 119,940; 137 of 2,393 | 180 of 257,217; 3 of 5,214 | 156 followed restarts, and showed a [bug](bugs/starting-owner-holds-reads.md). 23 came with elections in one site, during another's partition; the cause is unknown. |
| That bug fixed | 6 restarts | 1,000 | 3,301 of 59,911; 42 of 1,241 | 30 of 95,458; 0 of 1,849 | |
| The same, at a raised priority | 6 restarts | 1,000 | 3,551 of 59,731; 40 of 1,187 | 67 of 97,051; 2 of 1,927 | 12 preceded the first fault. The four cores had no idle time. |
| A load that they can carry | All 12 | 400 | 2,841 of 47,427; 118 of 1,007 | 1,361 of 171,649; 287 of 3,458 | None in the first seven faults. Then a test suite started on the shared disk, and the coordinators logged storage faults for two minutes. |
| **The same with the disks in memory,** `a59d57c7` | All 12 | 400 | 2,698 of 47,643; 57 of 954 | **0 of 103,277; 0 of 2,013** | Repair copied 0.7% of the stored bytes. |
| The defaults: 84 shards, five replicas | 9, without partitions | 300 | 1,814 of 26,782; 32 of 580 | 255 of 49,171; 0 of 989 | 143 followed the end of a cut, 106 came with elections during one, and 6 followed restarts. |
| The same, with the change that was dropped below | 3 cuts | 300 | 549 of 9,107; 9 of 180 | 3 of 20,468; 0 of 440 | All followed the end of a cut. |

No run had a wrong answer, and each final audit read every acknowledged file. So the target of 1 in 10,000 is met in one run, with 16 shards and neither the processors nor the disk saturated. With 84 shards it was missed. At 1,000 reads a second it was missed, by 3 to 7 in 10,000, mostly while four servers started on the cores of the other eight.

In the run that met it, a cut, a power loss or empty disks cost 0.4 to 0.7 s of the reads, all within 3 s. A partition that leaves the site's gateways to the clients cost 0.6 to 0.8 s, within 6 s, because those gateways must first learn that others reach more. How much of that the order of substitutes gains by itself was not measured.

**Open: the end of a cut.** A gateway whose network returns answers `/healthz` with 200 at once, while its dials still wait for their retransmissions, and its reads are then late for 1 to 2 s. I tried keeping an *isolated* gateway at 503 until it reached every shard and gateway, for at most 4 s. The gateways still turned healthy in the second of their return, probably because after 20 s their peers' sessions had not ended, so they were not isolated. The last row's gain is therefore likely the machine's lower load, and I dropped the change. The next attempt should count silent peers as unreachable, and then keep that state until the gateway has reconnected.

`holdfast-lab check --sites --loop-disks --configuration 1` found no violation in 266,580 requests on one seed, with each site paused, partitioned one way, emptied and cut from power. The catalog answered all 2,401 requests that the availability rule required during those faults.

Not run: the reference workload with its full-size files and home links, an outage of more than a minute on real processes (`TestOutageOfSiteMovesNoStore` simulates an hour for the stores), and the archive's size.
