# A fair rival, and a demo without root

## Setups of SeaweedFS

One 32-core machine at 80 to 95% CPU, shared with other work; 3 gateways; one evening hour in 20 s (24 s with 60 members).
Each figure is one run of 2,000 to 2,700 reads. Placement is random, and equal setups differed by up to three times, so these only rank coarse choices.
Unless a row says otherwise: the filer, hashing between caches, and a first timeout of 1 s.

| Members, cache | Setup | Missed | Photo p99, s |
| --- | --- | --- | --- |
| 60, 15% | Replication 250 (racks are ISPs), weight = uplink | 9.1% | 7.1 |
| | No hashing (hit rate 0.41 against 0.62) | 14.5% | 11.0 |
| | Timeout 2 s | 14.9% | 8.7 |
| 100, 20% | 250, weight = uplink | 1.4%, 4.0% | 3.4, 5.4 |
| | 250, weight = uplink² | 1.1%, 1.5%, 1.6% | 3.0 to 4.0 |
| | 124, weight = uplink² | 4.3% | 5.3 |
| | 007, weight = uplink² | 1.9% | 4.5 |
| | The same with `proxy_cache_min_uses 2` | 1.7% | 3.7 |
| | 250, weight = uplink × connection rate, as in all rows below | 0.8% | 2.6 |
| | 205 | 1.4%, 1.9% | 3.3, 3.6 |
| | **205, timeout 600 ms** | 0.5% | 2.4 |
| 100, 7% | 205 | 2.8% | 4.3 |
| | 205, S3 gateway instead of the filer | 6.9% | 6.3 |
| | 250, timeout 600 ms | 1.8% | 3.5 |
| | **205, timeout 600 ms** | 1.4% | 3.5 |

The filer picks a replica at random and cannot hedge, so the sampled misses had a slow, lossy or just departed holder.
250 and 205 are within the noise. We chose 205 because 250 needs six racks for every volume: with 60 members it saturated the few
members of small ISPs, and refused every upload. Six random holders in a zone usually span several ISPs anyway.

Not measured: timeouts below 600 ms, other slice and chunk sizes, and nginx reading from volume servers directly, which needs a
table of every file's location. One run with `volume.fix.replication` in a loop logged no copy, so it says nothing about repair.

## Surprises

- nginx's cache manager sleeps for up to 10 s, which at this load is several cache sizes. A second cache of empty entries keeps it running;
  a cache limited to 23 MB then measured 24 to 29 MB, and 36 to 52 MB around its first 10 s.
- Wrong bytes occurred only in videos. In the case that we examined, a slice's upstream had closed early, and nginx apparently went on with the next slice.
- After the preload's restart of all peers, the master found too few data centers with free slots. It now restarts before each phase.
  Up to a third of the evening's uploads still fail, because a write needs all eight replicas.
- Filers that start together race, and one may exit while it bootstraps from another. The lab starts it a second time.

## Demo

`/dev/net/tun` may be closed to users, and a user namespace may be created without capabilities, which leaves a process without loopback.
So the demo checks the emulation in a child process, and otherwise runs the same code with the peers' `--uplink` and `--send-delay`.
