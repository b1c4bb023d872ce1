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
The lab's caches are smaller than one video, which the archive's are not. Peers' uplinks are scarcer than the gateways' network, so this needs a run on an idle machine with slow uplinks.

## Not tested

Only Chromium ran. Firefox and Safari did not. The lab charges a redirect's round trips, but not the slow start of its new connection.
