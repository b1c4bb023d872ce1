# Load generator

## Problem

The miss rate target is 1 in 10,000 at 40,000 reads a second. The generator shares a machine with the cluster, checks every
body, and must not cause misses itself.

## Choices

| Question | Chosen | Rejected, without measuring |
| --- | --- | --- |
| Checking a body | Regenerate it from an AES-CTR key stream and compare | Storing content limits the file count. Slices of one shared random buffer make files overlap. |
| HTTP client | Pooled connections, with the exchange on the caller's goroutine | `http.Transport` adds two goroutines per connection, and retries idempotent requests without reporting it. |
| Popularity | Rejection-inversion Zipf | `rand.Zipf` needs an exponent above 1, and a table must be rebuilt as uploads arrive. |
| Failed reads in percentiles | Recorded as at least their deadline | A fast 503 would improve the percentiles. |
| Audit | Through restarted gateways | A warm cache would conceal lost files. |

## Measurements

`go test ./internal/lab/load -run xxx -bench Run`: 40,000 reads/s of 16 KiB for 3 s, with the mock gateway in the same process, on
a shared 32-core AMD EPYC machine.

| Version | `GOMAXPROCS` | Miss rate |
| --- | --- | --- |
| Connections dialed on demand | 4 | 17%, 19%, 23%, 27% |
| Connections dialed on demand | 8 | 3.8% |
| 2,000 connections opened before the clock starts, and a 32 KiB read buffer | 8 | 16%, 0, 0; other builds were loading the machine (load average 20) |

The first guess was that four cores would hold both sides. In the profile of the second row, the generator's workers took 6.5 s of
CPU for 120,000 scheduled reads, or 54 µs each, and the mock gateway took 7.7 s. System calls were 42% of all samples.

The last row changed two things at once, on a noisy machine, so it does not show what each gains. Misses at saturation come from
the in-flight bound, and are reported as `overflow`.

## One HTTP client for `load` and `throughput`

Both generators have an HTTP/1.1 client. Commit a301f5a moved that of `load` to `httpconn`, and made `throughput` use it too.
The first half stays. The second was reverted, because it changed what `throughput` measures.

All runs had the servers on one core and the clients on two, of a busy 32-core virtual machine.

| Experiment | Result |
| --- | --- |
| `load`, 49,766 reads of 16 KiB in 5 s, four alternating pairs | CPU time 2.93 to 3.19 s before, and 2.90 to 3.17 s after |
| `throughput`, 19 measurements, three alternating pairs | Rate after over before (geometric mean of the medians' ratios): Holdfast 0.94, uncached 0.97, SeaweedFS 1.08, MinIO 1.21 |
| `throughput`, S3 reads, 12 alternating pairs | Holdfast 0.93 and 0.97, MinIO 1.07 and 1.12; one version's runs differed by up to 2.4 times |
| Both versions at once, each with its own cluster on the same core; cached 16 KiB S3 reads, eight pairs | Gateway CPU time per read, after over before: 1.05 to 1.18, median 1.07. Rate: 0.44 to 1.00 |
| The same, with the old client on both sides | CPU time: 0.94 to 1.05, median 1.01. Rate: 0.41 to 1.11 |

The first guess was that a saturated server's figures do not depend on the client. The second was that the lower rates of the
simultaneous runs came from the client, but the control has them too. Only the CPU time separates the two clients. The likely cause,
not confirmed, is that a cheaper client sleeps more often, and the server's writes pay for waking it.
