# A replica that could not use its disk kept leading

**Found by** model testers who reviewed the code and injected disk faults.

**Symptom.** One flipped bit, EIO or blocked reads on a leader gave 503 for good, beside two healthy replicas and with `/healthz` 200. A replica with
stalled syncs won elections and never served. A full disk ended in a panic with exit code 2, which the shipped units did not restart; the next start could hang.

**Cause.** Only the log writer was watched, and only after a leader had applied an entry of its term. Pebble's fatal call was a panic, which a request's handler
recovered. Pebble repeats a failed flush without end, also inside `Open`.

**Fix.** `storageMonitor` observes every table read and every write below Pebble, so no caller has to report anything. A replica with a fault steps down, tells the others in its
messages so that they do not transfer back, and shows it in `/healthz`. The check also runs for a Raft leader that has applied nothing. A write to a full disk waits for space. Any other
failed write, and Pebble's fatal call, exit with 1. The units restart after every failure, because the Go runtime exits with 2 too.

Exiting at a damaged block was rejected: the restarted replica is preferred again and reads the same block, and a sole coordinator would lose all service for one block.
Deleting the damaged replica automatically was rejected too, since it may be the best one left.

**Tests.** `TestStorageFaults`, `TestCoordinatorExitsWith1AfterFailedWrite`, `TestUnitsRestartAfterEveryFailure`.

**Cost.** Two atomic additions for each read from disk, and one new field in Raft envelopes. After one passing read error, a replica avoids leading until it restarts.
A unit with an invalid configuration is now restarted every few seconds. During an upgrade, a leader of an earlier release may transfer to a faulty replica, which transfers back.
