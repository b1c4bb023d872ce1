# The hop between gateways

Code: `internal/gateway/read/route.go` and `internal/gateway/redirect`. [Reads](../internal/gateway/README.md#owners) has the rules.

## Problem

With G gateways, (G − 1)/G of a plain client's bytes passed from the block's owner to the client's gateway. That was 22% of the gateways' CPU time, and doubled their traffic.
The target was 0.25 bytes between gateways for each byte that browsers read.

## Options

| Option | Result |
| --- | --- |
| **The owner declines what it would not cache** | Kept. Nearly all misses are such bytes, and their hop bought nothing. It needs no setting and works for every client. |
| Redirect every read, as the prototype did | Rejected. A cold read waits for holders for hundreds of milliseconds, and at the owner no balancer repeats it after a crash: about 8 misses for each kill at 400 reads/s (computed). It also adds a handshake to the slowest reads. |
| **Redirect only to cached bytes** | Kept. The first version asked in a call of its own before admission, and redirected only hits: 0.26 to 0.29. The photos that entered the cache were 0.075 of that, so the owner now also redirects after its fetch, in the one call that would return the bytes. |
| Redirect players | Rejected without a run. As far as we know, Chromium sends later ranges to the location, and refuses another origin once it has data. A player would so depend on one gateway for the whole video. Players are 0.06 of the remaining hop. |
| Redirect downloads, and give a whole file one owner | Rejected. The address bar and a resumed download keep the location, and a popular video of 2 GB would need several times one gateway's network (computed). |
| Links that name the owner | Rejected. A link lasts for days, and its gateway may not. |
| Publish the URLs in the directory | Not needed. The owner names its URL in its answer, which also proves that it served a moment ago. |
| The ticket carries the decision: the hash and the response's headers | Rejected. It would outlive the delete of a name, a revocation and the closing of a bucket. Repeating the request costs a second lookup of the name, but owners have popular names cached: lookups rose by under 3%. |
| A gateway probes its own public URL | Rejected. It would miss a firewall, and fail behind NAT. Counting the arrivals of browsers tests the whole path. |

A ticket's nonce is a MAC of its content. With random nonces, each view of a page would have had new URLs, and browsers would have cached no photo.

Files below 256 KiB are 4% of the photos' bytes and 23% of their number. A handshake costs about as much as the hop of 0.5 MB, so they are not redirected.

## Each change's own gain

The reference workload with 300 members, 3,000 files and 8 gateways with one core each, HTTP/2, 18 s for each phase, seeds 2 to 4. The 32-vCPU machine ran nothing else, but its host was busy. No phase had a miss.
The redirects were the first version.

| | `7a9061de` | The owner declines | And redirects |
| --- | --- | --- | --- |
| Bytes between gateways for each byte read | 1.09, 0.89, 0.90 | 0.67, 0.59, 0.57 | 0.27, 0.29, 0.26 |
| Gateway CPU, s/GB | 11.8, 9.7, 10.1 | 10.7, 9.2, 9.7 | 9.6, 9.3, 9.5 |
| Byte hit rate | 0.51, 0.59, 0.57 | 0.51, 0.57, 0.55 | 0.57, 0.55, 0.53 |
| Photos, p50, ms | 117, 122, 103 | 164, 138, 108 | 172, 141, 138 |

The final code had 0.24 and 0.28 with 6 gateways on such a machine, and 0.28 to 0.31 with 8 on a shared one, where the samples of delayed gateways were 0.04 to 0.09 of it. [With 64](gateway-scaling.md#runs) it had 0.42 to 0.49.
**So the target of 0.25 with 8 or more is missed.** What remains is mostly cached videos and players.

Wrong guess: that removing the hop would save its 22% of the CPU time. Declining saves 4 to 9%, and redirects 0 to 10% more. The hop's small messages stay, and a redirect adds a request and often a handshake.
Redirects mainly save network capacity. A kill of a gateway cost 0, 1 and 4 redirected reads in three runs of about 3,800, and 1 and 2 in two larger ones. Sending an owner's segments without a copy was not timed by itself.

## Hit rate

Declining could lower the hit rate, because admission now takes two random samples of victims. Four real gateways on mock peers, in virtual time, with 1,500 photos, Zipf 0.9 and a 5% cache:

| Reads | 1 to 3,000 | To 6,000 | To 9,000 | To 12,000 | To 15,000 |
| --- | --- | --- | --- | --- | --- |
| Hit rate before; after | 0.472; 0.470 | 0.503; 0.502 | 0.520; 0.518 | 0.534; 0.533 | 0.523; 0.523 |
| Hop before; after | 0.75; 0.45 | 0.76; 0.45 | 0.72; 0.42 | 0.77; 0.46 | 0.77; 0.46 |

**Real clusters did lose hits.** Beside the table above, fresh clusters of 100 members with 900 files ran alternately on a shared machine:

| Byte hit rate, seeds 2 to 4 | | | |
| --- | --- | --- | --- |
| Nothing is declined | 0.53 | 0.48 | 0.49 |
| As shipped | 0.51 | 0.40 | 0.46 |
| Only files up to 8 MiB are declined | 0.48 (overloaded) | 0.48 | 0.41 |

CPU time was no lower with declining in those runs. The cause was not established, and the last row shows the noise. A guess is that overlapping downloads of one video no longer share the owner's fetch.

A control on an idle machine confirmed that guess, so owners now decline only files up to 8 MiB. Each cell is one run of 21 s with 300 members, 3,000 files and 6 gateways, and no run had a miss.

| Before; after | Slow uplinks, seed 3 | Tiered, seed 2 | Slow, seed 5 |
| --- | --- | --- | --- |
| Byte hit rate | 0.575; 0.590 | 0.522; 0.551 | 0.488; 0.579 |
| Video bytes from peers, MB | 1,093; 816 | 1,315; 1,147 | 862; 780 |
| Bytes between gateways for each byte read | 0.50; 0.55 | 0.51; 0.56 | 0.59; 0.54 |
| Video downloads' first byte, p50, s | 6.3; 3.0 | 1.1; 6.1 | 13.0; 5.5 |

The first byte is no clear gain. A run has 36 to 50 downloads, their median depends on where one popular video was placed, and the second run of seed 2 had a busy host. A download yields to all photos, so it starves wherever photos saturate its holders.

Declining photos still costs 2.7 points with 100 members and 620 files, and lowers the hop from 0.84 to 0.57 (one phase each). The reason is the same: 5 to 8% of the fetched bytes were of a photo that another gateway was fetching at that moment.
The mock peers above answer at once, and could not show it. That share falls with the number of files, because each uncached one is then read more rarely, so photos are still declined.

## What remains of the hop

In the runs above, without redirects, photos were 0.29 to 0.33 of the 0.55, downloads 0.14 to 0.19, and players 0.05 to 0.07. Nearly all of that is hits, or bytes that the owner must have to cache or share them.
A lower hop therefore needs a second cached copy, which costs hits, or a redirect of downloads and players, which [was rejected](#options). The videos alone are about the target of 0.25.

A redirected read is exposed to its owner's crash for one to three round trips and its transfer, so a kill costs the 0 to 4 reads that are in that state, whatever the run's length. The lab has one kill in 14,000 reads.
One in a real hour of the same load would be under 0.03 misses in 10,000 (computed).

## Not tested

Only Chromium ran. Firefox and Safari did not. The lab charges a redirect's round trips, but not the slow start of its new connection.
