# Copies stayed over the limit for 8 s after a mass return

**Found by** `make check`, seed 14, at `b747125`: 167 violations of `copy-limit`, on 32 cores with a load average of about 100. The other 20 seeds passed.

**Evidence.** Twelve of 18 peers returned after their expiry. Of 539 files over the limit, 499 remained at the 5 s deadline, and none after 8.4 s. No leader changed and no order failed.
Uploads took 2.3 to 3.0 s then, against 0.12 s earlier. Later returns of the same run were cleared in 2.6 s and 0.7 s.

**Open, without a test.** The load is the likely cause, as in [earlier runs](bug-checker-exemptions.md#four-seeds-of-make-check). The logs have no durations of an eviction's steps, so that is not proven.
