# From 8 to 64 gateways

## Problem

With full-size files, 32 gateways had 96% of linear throughput, and 128 had [42%](scale.md#full-size-files-on-128-gateways). The CPU time for each byte rose from 11 to 15 s/GB. The target is 90%.

## The question for several machines

Does a gateway machine that is at least 65% busy deliver 90% as many bytes in time among 64 gateways as among 8?

One machine cannot answer that. The load, the links and the peers need about three cores for each busy gateway core, so 32 cores hold at most 8 busy gateways.
With 64 mostly idle ones, wake-ups dominate and hide what a busy one pays. The smallest cluster that answers it has one core for each gateway: 32 cores for 8 gateways, and about 230 for 64.
