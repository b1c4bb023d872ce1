# Repeating a run of the shard simulation

Forty runs of one seed had 38 different counts of events. `tools/repeat-simulation.sh` removes the causes in a test binary, by an overlay of Go's runtime. Each row adds to those above it, and gives the different logs among ten runs of seed 6, or eight for the first.

| Change | Logs |
| --- | --- |
| Nonces from the leader's seed, because the simulated latency is a hash of the request. One thread, no garbage collection and no preemption. Maps, `select` and simultaneous timers draw from one numbered stream. | 8, which diverge late |
| Keys that are pointers hash alike. | 8 or more |
| No cgo, no retaking of the thread during a system call, and no goroutine from outside the simulation runs next. | 2 |
| No periodic look at the global run queue. | 2 |

Seeds 7 and 12 then had one log each in ten runs, but others still varied. Two further changes followed. The counts are of new seeds whose two runs differed.

| Change | Seeds |
| --- | --- |
| `select`, timers and `math/rand` each have a stream, and maps depend only on the virtual time. | 13 of 60 |
| A timer draws its number when it is created. A `select` adds its timers in the order of their channels' addresses, so the leader's two timers had exchanged their numbers at random. | 0 of 120 |

Removing the starvation mode of `sync.Mutex`, which reads the real clock, did not end the differences, and was not kept.

CI uses the ordinary runtime, so its failing run is not replayed: one searches the schedules for another failure of that seed, and can repeat that. Sorting the leader's maps could not have sufficed, because `testing/synctest` orders simultaneous timers at random.

## Lowering the failure rate instead

Running CI on a patched runtime was not tried, so a seed still does not determine its run. About 19,900 runs of the four random simulations, on the oracle without its three exemptions, failed four times. Each failure had its own cause in the leader, and has a test.
After the last fix, 8,755 runs passed. 1,977 of them were of CI's 200 main seeds, which bounds their rate at about 1 in 650 runs with 95% confidence, and so does not exclude a failed CI.

| Method | Result |
| --- | --- |
| New seeds | [Two](bugs/claim-read-from-dead-generation.md) [bugs](bugs/kept-bytes-waited-for-backoff.md) in about 3,000 runs |
| An overlay that sets the runtime's `randomizeScheduler` | The race build's random scheduling, without the detector's cost. Most runs used it. |
| 4 s instead of 10 s for a returning copy, and 6 s instead of 11 s before an upload, to find near misses | None in 1,249 runs. The failures were stuck states, not slow ones. |
| Five files instead of 16, and more deletes, departures and returns | [Two bugs](bugs/kept-file-blocked-other-evictions.md) in 1,204 runs, and none in 4,604 after their fix |
