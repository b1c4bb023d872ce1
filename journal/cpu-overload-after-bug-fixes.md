# One gateway beyond its CPU capacity, after the bug fixes

Does a gateway on one core keep 70% of its capacity at two and five times that load? **Only for photos.** Small reads and uploads miss it in every run, as they do in the fourth release.

A script that is not in this repository starts 16 peers and one gateway, finds the capacity, and offers each multiple for 20 s, with at most 7,500 requests in flight.
`f7709667` and `e0709c9d` ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. The three loads ran at once, on ten cores each, with their disks in memory.
The host withheld 300 to 660 CPU seconds in the runs that are marked with an asterisk, and about one in the others, so the capacities of different runs cannot be compared.

Cells are requests a second in time: the capacity; at twice that load; at five times.

| Commit | Reads of 60 kB | Photos of 1.5 MB | Uploads |
| --- | --- | --- | --- |
| `f7709667` | 7,138; 2,850; 3,470 | 541; 703; 637 | 1,926; 1,935; 91 |
| `e0709c9d`\* | 4,536; 1,242; 1,252 | 306; 419; 384 | 1,192; 742; 268 |
| `f7709667`\* | 3,648; 1,235; 1,135 | 300; 400; 381 | 994; 1,133; 154 |
| `e0709c9d`\* | 4,578; 2,059; 2,110 | 358; 480; 523 | 1,232; 1,115; 452 |
| `f7709667` | 5,722; 3,894; 4,649 | 477; 693; 721 | 2,360; 1,812; 51 |
| `e0709c9d` | 7,080; 3,271; 3,429 | 566; 718; 696 | 1,903; 1,859; 493 |

- At five times their capacity, uploads keep 22 to 37% of it, against 2 to 15% in `f7709667`. Nearly all others get 503.
- Small reads keep 27 to 48%, against 31 to 81%, so these runs show no gain. The generator reached its limit of requests in flight, and did not send 29 to 77% of the load of `e0709c9d`.
  An [earlier single run](main-job-after-admission.md#one-gateway-beyond-its-cpu-capacity) of `ce3c4440`, alone on its machine, kept 69 and 92%. Whether the later commits or the shared machine explain the difference is unknown.
- At half the capacity afterwards, both commits were back to normal in every run.
