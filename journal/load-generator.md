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
