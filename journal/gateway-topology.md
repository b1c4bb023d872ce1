# Routes and caches among gateways

## Problem

A peer links to two gateways, so with six gateways two thirds of the holders are a hop away. Each gateway also caches
the same popular files, so six caches hold little more than one. Gateway CPU pays for the first, and home uplinks for the second.

## Method

Real processes on a quiet 32-vCPU AMD EPYC virtual machine: 6 gateways, 1 coordinator and 24 peers with unlimited uplinks on
16 cores, and 64 closed-loop connections on the others. Popularity is Zipf 0.9, each request goes to a random gateway, and every body is
checked. The variants ran in turn, three times each, on commit 426ec85.

```sh
T="holdfast-lab throughput --server-cpus 0-15 --duration 2s --apis native --gateways 6 --peers 24 --zipf-exponent 0.9"
$T --systems holdfast --workloads get-small --small-files 8000 --gateway-cache-bytes 8MiB   # each cache: 5% of the bytes
$T --systems holdfast-uncached --workloads get-large --large-files 128
```

| Variant | 16 KiB reads/s | Gateway CPU, µs | Peer bytes per byte read | 1.5 MiB uncached reads/s |
| --- | --- | --- | --- | --- |
| **Forwarding, a cache per gateway** | 41,500–44,000 | 270–289 | 0.45 | 1,920–2,230 |
| Direct: `--peer-flag=--gateway-links=6` | 48,200–52,800 | 218–238 | 0.45 | 2,580–2,830 |
| Partitioned: `--gateway-flag=--partition-cache` | 33,500–36,600 | 349–379 | 0.24 | |
| Forwarding over one connection per pair, not four | 41,700–43,400 | 275–286 | 0.45 | 2,050–2,220 |

## Forwarding or direct links

Direct links gain 12% on small reads and 37% on large ones (medians). Forwarding stays the default because of what this run
is too small to show, and which is computed, not measured: an idle link costs a gateway 20 to 28 KiB, so 30,000 peers on every
gateway take 0.6 to 0.8 GiB each, and every gateway and coordinator would watch 30,000 links per gateway instead of 60,000 in all.
Adding a gateway would add heartbeats instead of sharing them. With two gateways the designs are the same.

`holdfast peer --gateway-links N` remains. Use it with a few gateways whose CPU is the limit.

## Per-gateway or partitioned caches

With `--partition-cache`, rendezvous hashing gives each file an owner among the responsive gateways. The others establish that
the file exists, ask the owner for each segment, and check the whole hash themselves. Any failure falls back to the peers. One segment in
16 is also cached locally, so a popular file soon stops loading its owner; that ratio was not tuned.

It halves the bytes taken from peers, and a flash crowd fetches a file once instead of once per gateway. It costs 21% of the
throughput, and an uncached read waits for one more hop and lookup. Where uplinks are the limit, as they are for the archive, that is
the better trade. It was off by default at first, because neither the promise checker nor the main job had run with it. The day with
30,000 peers decided it: at the archive's demand on uplinks, the worst hour missed 10.5% of reads without it and 0.0068% with it. It is
now on from three gateways. Two gateways were not measured; they can at most double the cache.

## Several connections per server pair

Wrong guess: that one connection, which encrypts on one core, limits forwarding. Four per pair (commit 5390d53, removed in a56bc6c)
gained nothing. Six gateways already have 30 connections for 16 cores. A few gateways with many cores each could differ.
