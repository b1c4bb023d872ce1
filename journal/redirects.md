# The hop between gateways

Code: `internal/gateway/read/route.go` and `internal/gateway/redirect`. [Reads](../docs/reads.md#owners) has the rules.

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

## Hit rate

Declining could lower the hit rate, because admission now takes two random samples of victims. Four real gateways on mock peers, in virtual time, with 1,500 photos, Zipf 0.9 and a 5% cache:

| Reads | 1 to 3,000 | To 6,000 | To 9,000 | To 12,000 | To 15,000 |
| --- | --- | --- | --- | --- | --- |
| Hit rate before; after | 0.472; 0.470 | 0.503; 0.502 | 0.520; 0.518 | 0.534; 0.533 | 0.523; 0.523 |
| Hop before; after | 0.75; 0.45 | 0.76; 0.45 | 0.72; 0.42 | 0.77; 0.46 | 0.77; 0.46 |

## Not tested

Only Chromium ran. Firefox and Safari did not. The lab charges a redirect's round trips, but not the slow start of its new connection.
