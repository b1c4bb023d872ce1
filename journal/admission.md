# Admission by bytes in flight

[Overload](../docs/overload.md) describes the result. It replaces the four mechanisms of the [first design](overload.md).

## Problem

On `b2fc85d`, with real processes:

| Case | Result | Cause |
| --- | --- | --- |
| Photos at twice one core's capacity | Goodput halved, and 55% timed out | Only fetches were paced. Hits, shared fetches and requests to owners were not, and sending their bytes alone filled the core. |
| One visitor's 100 photos over HTTP/2, idle cluster, uplinks of 5 Mbit/s | About 60 refused | Each stream was judged by its own deadline, so the page looked like an overload of the uplinks. |
| The same for a visitor on 3 Mbit/s | 98 aborted | Each stream had to meet the minimum rate by itself. |
| 7,500 slow uploads | 9.6 GB resident | Each spooled body had 256 KiB, and up to 8 MiB for its two background hashes, outside every budget. |

A prototype with one fixed limit of 24 MiB took goodput from 149 to 328 reads/s, but refused 11 of 1,661 reads at normal load.
