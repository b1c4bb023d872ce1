# The gateway's share of a small uncached read

## Problem

After [read-throughput.md](read-throughput.md), a 16 KiB uncached read cost about 300 µs in all processes, two thirds of it in the
gateway, and no function stood out. That entry called the target "at or below the floor". The floor was wrong: it counted
`net/http`, a goroutine per step and a call per lookup as fixed costs.

Two measurements explain the flat profile. Moving one cache line between two virtual CPUs takes 240 to 270 ns on this machine (64 ns for
one pair, once). A read allocated 9 kB and switched goroutines about 15 times, and each switch may move the work to another core.

Wrong guess: that a gateway with one processor would be much cheaper per read. It cost 189 µs, against 185, 167 and 195 with two,
three and five. Its allocations still miss the cache.

## Options

Gateway CPU in µs per read, from alternating 3 s runs on five cores of a busy machine. The peers' cost, which no option changes, moved
between 54 and 78 µs in the same runs, so differences under 10% are noise.

| Option | Before | After | Kept |
| --- | --- | --- | --- |
| First request and small responses on the reader's goroutine; a supervisor only for late requests; reused HMAC state | 219, 195, 189 | 173, 176, 163 | Yes |
| Transparent huge pages for the heap | 188, 133 | 162, 163 | No |
| 8 MiB of ballast instead of 64, so that allocations reuse cached lines | 188, 133 | 174, 169 | No |
| 256 MiB of ballast | 188, 133 | 162, 172 | No |
| Profile-guided optimization | 169, 165, 157, 172, 179 | 171, 155, 179, 184, 175 | No |

The parts of the first row were not measured separately.

- An asynchronous call interface for the link was planned and proved unnecessary. The caller blocks in its first request, and a timer
  starts the supervisor, which cancels that request if another holder wins.
- The first version built a response with its first reader's context, and made the other readers start again if that reader left.
  The flash-crowd test caught the second fetch. The builder now stays until the others are served.
- Each waiting fetch used to wake every 12 ms, which would be 640,000 wakeups a second with 8,000 reads in flight. The interval now grows
  with the request's age.

## After all the changes

The read then cost 101 µs in a minute when MinIO cost 255 on the same five cores, and three fifths of it was cryptography and system calls. On eight
cores it costs about 190, and a sixth of the cores' time is idle. Other settings did not close that gap (two runs each, reads/s):

| Setting | 16 KiB | 1.5 MiB |
| --- | --- | --- |
| Default | 30,795; 29,144 | 1,115; 1,148 |
| 5 processors for each server | 28,454; 29,872 | 965; 1,030 |
| 6 | 27,262; 28,606 | 1,064; 1,146 |
| 12 | 23,280; 28,512 | 1,217; 1,176 |
| Two gateways with 4 each | 25,513; 26,941 | 1,281; 1,236 |
| 256 connections instead of 64, which the rivals did not get | 39,234; 39,702 | 1,145; 1,135 |

Rejected without building: sending the sealed chunks outside TLS, which would show an observer which peers hold the same file, and
a TLS record layer of our own. This kernel has no TLS offload.

[http-server.md](http-server.md), [lookups.md](lookups.md) and [link-cost.md](link-cost.md) cover the other shares.
