# Copies stayed over the limit for 8 s after a mass return

**Found by** `make check`, seed 14, at `b747125`: 167 violations of `copy-limit`, on 32 cores with a load average of about 100. The other 20 seeds passed.

**Evidence.** Twelve of 18 peers returned after their expiry. Of 539 files over the limit, 499 remained at the 5 s deadline, and none after 8.4 s. No leader changed and no order failed.
Uploads took 2.3 to 3.0 s then, against 0.12 s earlier. Later returns of the same run were cleared in 2.6 s and 0.7 s.

**Steps.** With a delay on each call and commit in the leader's simulation, a volume of 600 files needed 20 serial steps from the return to the last removal.
Volumes do not wait for each other. One step, the record of the bytes read, now runs beside the others. The rest order the proofs and the eviction, and stay.

**A rate limit.** Each of the three batches of the read-back took eight more round trips in the gateway. It read 32 files at a time from a source, over all volumes,
because a source counts as fast only after a transfer at 256 KiB/s, which a file of 1 kB never shows on a starved machine. That is 44 round trips for the
1,390 files of [a later run](../make-check-with-new-features.md), if one holder has their remaining copies. The window is now 128 small files: 256 files took 400 ms with a round trip of 50 ms, and take 100 ms.

With about 0.6 s for a step, as the uploads' times above suggest, 20 steps alone are 12 s. So a starved machine can still break the checker's 5 s.

**Before that.** The load is the likely cause, as in [earlier runs](checker-exemptions.md#four-seeds-of-make-check). The logs have no durations of an eviction's steps, so that is not proven.
