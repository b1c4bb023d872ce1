# The cost of HTTP/2

## Problem

Browsers use HTTP/2, and sending to them took 2.2 to 2.7 of a gateway's 9 CPU seconds per GB on the reference workload. With plain HTTP/1.1 it took 0.8.
`net/http` starts a goroutine for each DATA frame, copies the frame, and writes it as two TLS records with a system call each. Browsers accept frames of only 16 KiB.
Each WINDOW_UPDATE passes through two goroutines as well. No setting changes any of that.

## Method

The machine, a 32-vCPU Intel Xeon, had a load average of 40 to 200 from other jobs, and one program's cost varied by a factor of two within minutes.
So the variants ran at the same time on the same cores: each a process with only the HTTP server, which sent 1.4 MB from a pool of 100 MB to Go's client, about 30 times a second.
Only figures in one column compare. Cells are CPU s/GB, and each is one run.

## Options

| Option | One core | Two cores | One core, later | Two cores, later | One core, four more pairs |
| --- | --- | --- | --- | --- | --- |
| HTTP/1.1 over TLS, the aim | 1.36 | 1.44 | 0.76 | 1.14 | 1.23–1.25 |
| `net/http` | 2.34 | 2.87 | 1.68 | 2.34 | |
| A layer below it, with frames of 64 KiB | 1.77 | 2.18 | 1.34 | 1.74 | 1.65–1.69 |
| The same with 128 KiB | 1.89 | 2.41 | | | |
| The same with 256 KiB | 1.89 | 2.28 | | | |
| **Each handler writes its own frames** | | | 1.15 | 1.44 | 1.34–1.53 |

**The layer** (`de49cb09`, 170 lines) told `net/http` that the client accepts large frames, and split each one on its way to TLS. It closed about half of the gap.
The wrong guess was that larger frames would close the rest. `net/http` copies a frame into a buffer that each connection keeps, so a larger one is also colder, and 16,384 connections would keep up to 4 GB.

**`http2conn`** (`09d45ab2`, 1,070 lines) uses the framer and HPACK of `golang.org/x/net`. A header and its body leave with one write.
It is protocol code on a public port that we now maintain, for 0.15 to 0.3 s/GB more than the layer gained. It was chosen because that gain is larger on several cores, which real gateways have, and for small
responses: 16 KiB took 102 to 107 µs, against 149 to 262 with the layer. It also made three workarounds unnecessary: the reset of a short response, buffers that could not be recycled after a failed write,
and a timer around each read and write for the connection's minimum rate.

A fifth of those 105 µs was the growth of each new goroutine's stack, so handlers now run on reused ones. That was not measured by itself.

h2spec passes 140 of its 145 cases, and `net/http` 141. Four failures are rules of RFC 7540 that RFC 9113 dropped: two on self-dependent priorities, and two on DATA for a closed stream. The fifth expects a close
sooner than the second for which a connection lingers. curl, nghttp, h2load, rclone and Chromium were tried against a real gateway; Firefox and Safari were not.

**A regression.** At first each stream sent 256 KiB in its turn, and waited for that turn under a fixed deadline. A model tester loaded 60 photos at 2 Mbit/s, and a HEAD on the same connection was reset after 46 s.
The waiting streams now divide 256 KiB, and every deadline follows the connection's progress. The HEAD takes 4 s, as with `net/http`.

## Tried and dropped

| Idea | Result |
| --- | --- |
| A client that sends one window update for each photo, as a bound on merging them | 0 to 0.14 less. Browsers send few anyway; Go's client sends two for each read. |
| Socket writes of 288 KiB instead of 144 | 0.07 to 0.10 less, for twice the memory of each blocked connection |
| Raw system calls for clients' sockets, the admission marker and cached disk reads, so that the runtime's monitor thread stays asleep | Disk hits at 60 a second: 2.22 to 2.64 against 2.32 to 2.39. On the reference workload, that thread and the scheduler fell from 0.65 to 0.42 in one disturbed run. Too uncertain for 150 lines that can starve a single processor. |

## Handshakes

The server's CPU time for a connection, in ms, with Go's TLS 1.3:

| Key | X25519MLKEM768, which browsers choose | Resumed | X25519 | Resumed |
| --- | --- | --- | --- | --- |
| ECDSA P-256 | 0.64 | 0.62 | 0.47 | 0.44 |
| RSA 2048 | 2.18 | 0.60 | 2.06 | 0.42 |

With a P-256 key, resumption gains nothing, so sharing ticket keys between gateways was not built. Handshakes took 0.1 s/GB on the reference workload, and 0.23 with redirects. Giving up the post-quantum
exchange would save a quarter of that, and was rejected. An RSA key more than triples it.

## What remains

[Performance](large-cache.md#results-at-6941179f) has the result: from memory, HTTP/2 costs 7 to 27% more than HTTP/1.1. In a profile, nearly all of the difference was reading the client's window updates.

On the reference workload, sending and the rest of HTTP took 1.6 s/GB in the one undisturbed run, against 2.5 before. TLS's AES was 0.27 of that, and the kernel 0.5, so the roofline with Go's TLS is about 0.8.
The rest is three copies in user space (0.2) and the work of each request (0.6). Kernel TLS would remove two copies, but this kernel lacks it.
