# The time that CI takes

`.ci/run` took 19 minutes on 32 cores, with its stages in sequence. Its race pass repeated every cluster test against servers that were built without `-race`, so
it could not find a server's race.

## Where the time goes

`go test -json ./...` took 168 s and 34 CPU-minutes. The slowest tests wait for the product's own timers, and use almost no CPU:

| Test | Time |
| --- | --- |
| `TestLongDownloadKeepsItsClientWaiting`, for an interim response after 50 s | 53 s |
| `TestReturningHolderReplacesCopyOfDuplicateGroup` | 40 s |
| `TestBitRotIsFoundWithoutReadsAndRepaired`, for the first scrub | 39 s |
| `TestDeleteAcrossLeaderChangeKeepsLaterUpload`, which repeats its steps until they occur in the right order | 11 s; 33 s in another run |

They overlap with the rest, so they are unchanged. The longest stage is the shard leader's simulation under the race detector.

## Decision

Five stages run at once. Those that only need CPU time have the lowest priority, and the others have a bounded `-parallel`. Below 16 cores they run in sequence.

| Stage | Ends after |
| --- | --- |
| `make test` | 296 s |
| `make lint` | 298 s |
| `make vet-platforms` | 332 s |
| `make test-race-packages` | 415 s |
| `make test-race-simulation`, 200 seeds | 526 s |

That is one run with empty build and lint caches, while other builds and tests shared the machine. It used 145 CPU-minutes, so 32 idle cores need at least 4.5 minutes.

Under `-race`, the cluster tests use instrumented servers. Each process writes its reports to a file, and any such file fails the package. A temporary race between two
goroutines of the gateway was reported that way, although its test passed.

| Way to select those tests | Result |
| --- | --- |
| A `-run` pattern in the Makefile | Rejected: a renamed test leaves the set unnoticed. |
| A marker call in each test | Rejected: every other test would have to skip itself, also those that start their own processes. |
| Function values passed to `clustertest.Main` | Chosen: the compiler checks them. |

## Over ten minutes again

With more tests, a whole run took 631 s on a fresh machine, and 742 s on a shared one. The simulation under the race detector still ends last, and fewer seeds would lose coverage.
The stages that only compile now start before the installation of the tests' programs, which takes about a minute on a fresh machine. That gain was not measured, and a run with the programs installed still takes over ten minutes.
