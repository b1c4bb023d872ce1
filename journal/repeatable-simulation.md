# Repeating a run of the shard simulation

Forty runs of one seed had 38 different counts of events. `tools/repeat-simulation.sh` removes the causes in a test binary, by an overlay of Go's runtime. Each row adds to those above it, and gives the different logs among ten runs of seed 6, or eight for the first.

| Change | Logs |
| --- | --- |
| Nonces from the leader's seed, because the simulated latency is a hash of the request. One thread, no garbage collection and no preemption. Maps, `select` and simultaneous timers draw from one numbered stream. | 8, which diverge late |
| Keys that are pointers hash alike. | 8 or more |
| No cgo, no retaking of the thread during a system call, and no goroutine from outside the simulation runs next. | 2 |
| No periodic look at the global run queue. | 2 |

Seeds 7 and 12 then had one log each in ten runs. The remaining choice of seed 6 was not found.

CI uses the ordinary runtime, so its failing run is not replayed: one searches the schedules for another failure of that seed, and can repeat that. Sorting the leader's maps could not have sufficed, because `testing/synctest` orders simultaneous timers at random.
