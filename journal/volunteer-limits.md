# Traffic caps, quiet hours and Windows

**Problem.** At the design load the average online peer sends 6 GB an hour. The only control was `--uplink`, which counts no received bytes,
and the guide's only figure was that of an idle peer.

## The cap

| Option | Result |
| --- | --- |
| A counter that resets on a billing day | Not built. A 500 GB peer runs out after 83 online hours, stays away far beyond the departure timeout, and does so together with the others. |
| A constant rate limit | Not built. 500 GB a month is 1.5 Mbit/s, under the 4 Mbit/s that a read's deadline needs, even in an archive that would never reach the cap. |
| A leaky bucket of one day (built) | Full speed while demand is under the cap. It holds 1/32 of the cap, so any 31 days fit. On a fake clock, a saturated peer uses 95 to 100% of its cap in every 31 days and is never offline. |

The protocol is unchanged: the refill rate is the declared uplink, the paced rate is the reported one, and quiet hours and an empty budget are absence.
Sending is paced before copies are refused, so that readers cannot make capped peers refuse uploads. The declared rate undervalues a peer that is
online for part of the day, because its budget refills all day.

The budget file is charged 1/64 of a day in advance. That needs about 64 writes a day at saturation and two when idle, and a crash forgets nothing.

On a local cluster of real processes with a cap of 50 GB (1.56 GB a day), a peer took 21 files of 60 MB and refused the next. It had 140 MB left,
and 122 MB after SIGKILL. A 60 MB read then took no data from it. As the only online holder, it served 128 KiB in 10.5 s; the paced rate allows 9.7 s.
The miss rate of a population with caps or quiet hours was not measured.

## An idle disk

The write probe ran every 30 s, and a small store was scrubbed every 5 minutes. Both now rest while no request arrives: an idle hour on a fake
clock has no read, write or sync. The cost is that bit rot on a small idle peer can go unnoticed for 12 hours. Audits still wake the disk,
up to 512 times a day in a small cluster; sending them in batches would fix that. No real disk was observed.

## Wine

Debian 12's Wine 8.0 cannot start a Go program (no `ProcessPrng`), and fails `os.RemoveAll`. `tools/wine-test.sh` supplies both.

Its different scheduling exposed a race that every platform has: Hello's response overwrote the heartbeat interval of a ping that had overtaken it.
`TestStalledLinkIsReplacedBeforeItTimesOut` failed its assertion in 26 of 40 concurrent runs before the fix, and in none after it.
`make test-windows` takes 50 s on 32 cores with a warm build cache and Wine installed, so it is not part of CI.
