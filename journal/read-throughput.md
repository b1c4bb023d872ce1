# CPU per read

## Problem

On 8 cores, cached reads beat the rivals from the start, but uncached ones did not: 12,000/s of 16 KiB against MinIO's
18,600. Profiles showed garbage collection and allocation at a quarter of the gateway, a peer spending more on a large read than the
gateway did, and `write` at 43% of a cached read. [The last section](#peak-rates-of-the-first-two-releases) has the final figures.

## Each change by itself

Each row undoes one change by editing one line of commit a56bc6c. The figures are CPU µs per read over three alternating runs of
`holdfast-lab throughput --apis native --duration 2s`. Other jobs loaded the machine, and request rates varied threefold, so
differences under about 15% are noise.

| Variant | Uncached 16 KiB: gateway | Peers | Coordinator | Uncached 1.5 MiB: gateway | Peers | Cached 16 KiB |
| --- | --- | --- | --- | --- | --- | --- |
| All changes | 203–228 | 64–77 | 29–35 | 4,070–4,740 | 2,170–2,520 | 49–52 |
| No buffer pool | 281–286 | 106–118 | 35–38 | 5,340–5,760 | 4,820–5,320 | |
| No 64 MiB heap ballast | 225–238 | 69–71 | 32–36 | 4,150–4,520 | 2,190–2,310 | |
| Header and body in two writes | 203–225 | 66–70 | 28–34 | | | 61–64 |
| No lookup batches | 194–248 | 58–70 | 30–39 | | | |
| No goroutine reuse | 193–222 | 60–68 | 24–32 | | | |
| No early stack growth | 177–224 | 60–76 | 29–39 | | | |

Only two gains stand out from that noise: the buffer pool (a quarter of a small read, a third of a large one) and the single write
(a fifth of a cached read). For the rest there is weaker evidence:

- Goroutine reuse, in three alternating runs on idle cores: 23,000–25,000 reads/s against 21,500–23,400, better in each pair.
- Lookup batches: the coordinator went from 30 to 24 µs and the gateway from 207 to 196, in runs on different machines. The larger
  reason is overload. Each lookup used to hedge after 30 ms, even to the same coordinator, and one collapse counted 28,847 hedges for 25,379 lookups.
- Early stack growth has no measured gain. It stays in the link because copying stacks was 17% of the coordinator's profile, and left it.

On a quiet machine, the pool, ballast, single write and stack growth together (96844a6 to f374138) took uncached 16 KiB reads from
12,000/s to 22,900–23,500, and cached ones from 110,000 to 131,000. The old commit ran once.

## Tried and dropped

| Idea | Result |
| --- | --- |
| Fetching on the first reader's goroutine | 21,500–26,600 reads/s against 23,000–25,000. A cancelled reader could not return while others share its fetch. |
| Always yielding before a write, to merge more | 19,000–23,500 against 21,500–23,400. |
| [More connections between servers](gateway-topology.md) | No gain. |
| Another HTTP server | Not built. `net/http` is about a tenth of an uncached small read, and HTTP/2, S3 and the dashboard depend on it. |
| A memory limit instead of ballast | Not built. The live heap can grow by over 1 GiB of transfers, and near a limit the collector runs continuously. |

Wrong guesses:

- That batching would remove most of a lookup. With 64 connections over four shards batches are small, and 40% of what the coordinator
  still spends is Pebble's own search.
- That uniform reads never coalesce. With 64 connections on 128 files, 27% shared a fetch and flattered the first result (1,750/s).
  The benchmark now gives each connection its own files, and prints the bytes taken from peers.

## What remains

An uncached 16 KiB read costs 235 to 270 µs, and three times MinIO would be 143. Serving a cached one already costs 54. SHA-256 and three
AES-GCM passes add 33, and the peer's system calls and wakeup with the gateway's side of them about 60, so the target is at or below the floor
of one call per read. `perf` puts 15% in context switches and wakeups, and no function of Holdfast's above 1%.

An uncached 1.5 MiB read is 42% cryptography and 37% kernel, and 6% is copies in and around `crypto/tls`. The roofline's loop sends and receives
one warm buffer on one core. Real sockets also zero new pages, wake another core and miss its cache, and the response crosses a second socket.

## Open-ended ranges

A browser seeks with `Range: bytes=N-`. No body may start before all of it is verified, so the gateway spooled the rest of the video first.

| Option | Outcome |
| --- | --- |
| Stream verified chunks | A failure midway is a partial body, which breaks promise 2. |
| Shorten every open-ended range | RFC 9110 allows it, but a tool that resumes a download could take the short body for the rest of the file. Not tested. |
| **Shorten it when `Sec-Fetch-Dest` is `video` or `audio`** | Chromium requests the rest and plays across the boundaries. Firefox and Safari were not tested. |

Browsers omit that header on plain HTTP to other hosts, where a seek is as slow as before.

## Figures after these changes

Commit `ddcd745`, requests/s on 8 cores, three runs.

| System and API | GET 16 KiB | GET 1.5 MiB | PUT 16 KiB |
| --- | --- | --- | --- |
| Holdfast, cached | 131,500–134,800 | 8,130–9,190 | 1,290–2,720 |
| Holdfast S3, cached | 45,400–46,100 | 7,410–7,970 | 1,620–2,150 |
| Holdfast, uncached | 26,300–30,200 | 1,360–1,570 | |
| Holdfast S3, uncached | 18,900–21,700 | 1,390–1,530 | |
| Holdfast, `--target 3` | | | 4,540–5,690 |
| Holdfast S3, `--target 3` | | | 4,010–4,670 |
| SeaweedFS volume servers | 45,800–48,500 | 6,360–7,720 | 6,780–7,630 |
| SeaweedFS S3 | 9,800–11,100 | 2,360–2,760 | 2,860–2,960 |
| MinIO | 17,900–19,000 | 3,620–3,790 | 2,080–2,290 |

| Target | HTTP API | S3 | Met |
| --- | --- | --- | --- |
| Cached 16 KiB: 2 times SeaweedFS's volume servers | 2.8–2.9 | 1.0 | By the HTTP API |
| Uncached 16 KiB: 3 times the fastest S3 rival, MinIO | 1.4–1.6 | 1.0–1.1 | No |
| Cached 1.5 MiB: 2 times MinIO | 2.2–2.4 | 2.0–2.1 | By the HTTP API; S3's worst run is 1.99 |
| Uncached 1.5 MiB: 70% of the roofline | 44–57% | | No |
| 16 KiB uploads at `--target 3`: 2 times SeaweedFS's S3 gateway | 1.6–1.9 | 1.4–1.6 | No |

## Peak rates of the first two releases

```sh
# weed and minio are on PATH.
tools/compare-rivals.sh --duration 2s --warmup 300ms --small-files 2000 --large-files 64
```

The script runs `holdfast-lab throughput`. All of a system's processes share 8 cores of a 32-vCPU AMD EPYC virtual machine, and the
client has 64 closed-loop connections over plain HTTP on loopback, from other cores. Data is fresh and random, reads are uniform, the page
cache is warm, and every body is compared with its upload. S3 requests are signed, with unsigned payloads.

| System | Processes | Copies | Per read |
| --- | --- | --- | --- |
| Holdfast | 1 gateway, 1 coordinator, 12 peers | 8, synced; acknowledged after 3 | Uncached: a lookup, TLS from a peer, AES-GCM and SHA-256 |
| SeaweedFS | Master, 3 volume servers, filer, S3 gateway | 3; direct uploads ask for fsync, S3 uploads do not | No encryption |
| MinIO | 1, with one drive | 1 | No encryption |

| Flag | Meaning |
| --- | --- |
| `--systems` | `holdfast`, `holdfast-uncached` (no cache of bodies or locations), `holdfast-target-3`, `seaweedfs`, `minio` |
| `--apis`, `--workloads` | `native`, `s3`; `get-small`, `get-large`, `put-small`, `put-large` |
| `--protocols` | `http`, `https` (HTTP/1.1) and `h2` |
| `--gateways`, `--peers`, `--zipf-exponent`, `--gateway-flag`, `--peer-flag` | Other topologies and skewed reads |
| `--profile-directory` | CPU profiles of a gateway, a coordinator and a peer |

### Rates of the first release

Requests/s of the first release on an otherwise idle machine; [the second](#the-second-release) is up to 15% slower here. Ranges cover three runs, and each ratio compares figures of the same run.

| System and API | GET 16 KiB | GET 1.5 MiB | PUT 16 KiB |
| --- | --- | --- | --- |
| Holdfast, cached | 146,000–161,500 | 8,240–8,850 | 2,220–2,580 |
| Holdfast S3, cached | 121,300–129,800 | 8,050–9,060 | 1,590–2,160 |
| Holdfast, uncached | 35,300–39,300 | 1,360–1,610 | |
| Holdfast S3, uncached | 22,200–23,300 | 1,330–1,560 | |
| Holdfast, `--target 3` | | | 5,680–6,430 |
| Holdfast S3, `--target 3` | | | 4,190–4,350 |
| SeaweedFS volume servers | 42,100–46,200 | 6,230–6,760 | 6,540–6,930 |
| SeaweedFS S3 | 9,560–10,270 | 2,350–2,480 | 2,610–2,830 |
| MinIO | 15,000–17,700 | 3,290–3,920 | 1,780–2,120 |

| Target | HTTP API | S3 | Met |
| --- | --- | --- | --- |
| Cached 16 KiB: 2 times SeaweedFS's volume servers | 3.2–3.5 | 2.6–2.9 | Yes |
| Uncached 16 KiB: 3 times the fastest S3 rival, MinIO | 2.0–2.4 | 1.3–1.5 | No |
| Cached 1.5 MiB: 2 times MinIO | 2.3–2.5 | 2.3–2.4 | Yes |
| Uncached 1.5 MiB: 70% of the roofline | 52–55% | 50–54% | No |
| 16 KiB uploads at `--target 3`: 2 times SeaweedFS's S3 gateway | 2.0–2.5 | 1.5–1.6 | By the HTTP API |

An uncached S3 read also looks up its name on a coordinator. The journal says where the time of a [small](small-reads.md) and a
[large](link-cost.md) uncached read goes, and that of an [upload](uploads.md).

### The second release

Three alternating runs of 1.5 s each, on another machine of the same kind, through the HTTP API. The PUT figures omit the proof of each new copy and
the sync of the index copy, which have not been measured.

| Requests/s | First release | The second's read path |
| --- | --- | --- |
| Cached, 16 KiB | 128,100–140,200 | 128,000–133,200 |
| Cached, 1.5 MiB | 8,270–9,150 | 7,850–8,320 |
| Uncached, 16 KiB | 32,200–37,100 | 28,500–36,400 |
| Uncached, 1.5 MiB | 1,390–1,550 | 1,330–1,620, which is 46 to 55% of the roofline; the target is 80% |
| PUT, 16 KiB | 2,640–4,210 | 3,210–4,070 |
| PUT, 1.5 MiB | 84–203 | 151–164 |

### Roofline of those runs

The script first times each step of an uncached read on the same 8 cores. The roofline is the rate if they were the only work, so it
leaves out the peer's disk read and the response to the client.

| Step | 8 cores |
| --- | --- |
| SHA-256 | 12.4–12.6 GB/s |
| AES-256-GCM decryption of the file | 24–30 GB/s |
| TLS encryption; decryption; loopback | 28–33; 27–37; 22–24 GB/s |
| Roofline for 1.5 MiB | 2,640–2,940 reads/s |
