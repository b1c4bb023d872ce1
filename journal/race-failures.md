# Failures of `make test-race` at a load average of 100 to 140

- **Client.** One probe that took over 3 s cancelled a request, even with no other gateway to try. A request now moves only
  when another gateway answers a probe, or after 30 s of failed probes. The attempts of one operation share those 30 s.
  The cost: an operation on a single unreachable gateway that keeps its connection open fails later.
- **Flash crowd test.** It still failed 3 of 8 runs on 2 cores, with connection timeouts: its 300 readers allocated 730 MB of buffers,
  which stalled the test process under the race detector. A streaming comparison passed 16 of 16 runs, in 4 s instead of 14 s.
- **Hub.** The heartbeat tests used the real clock, a 500 ms heartbeat and mock peers that do not redial. Their setup took about
  8 s in the failed run, and a session closes after a few silent heartbeats. That explanation comes from the durations; the failure
  was not reproduced. On a fake clock the same assertions passed 200 of 200 runs, without a change to the product.
- **ThreadSanitizer abort.** The first guess was the goroutine count. Go's `runtime/time.go` shows that threads share a synctest
  bubble's race context when they run expired timers. Race builds of the gateway's tests now use `GOMAXPROCS=1`.
  The package took 173 s on 32 loaded cores; on one thread it took 71 s, and the overload tests another 69 s.
  Race builds run a short uplink overload instead of the long one, and one downlink factor instead of two.
- **The same abort in the shard leader's simulations,** once in three runs of `make test-race`. On one thread the package needs over six minutes of CPU, so race builds
  run each simulation in a child process with `GOMAXPROCS=1`, with the same seeds. It then struck the hub's tests too, so every other package with a fake clock runs on one thread.
- **`TestPeersStoreNoPlaintextOrContentHash`** counted the files with the file's ID, and found 16 when a busy machine let the peers write their index copies before the stop.
  It now leaves those out of the count, and still searches them for the content and its hash.
