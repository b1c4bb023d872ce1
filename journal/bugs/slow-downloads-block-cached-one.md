# 64 slow downloads blocked a cached one

**Found by** a model tester of the gateway's limits.

**Symptom.** While 64 downloads waited for holders at 10 Mbit/s, a cached download waited 30 s and got 503.

**Cause.** Each download took four parts of 2 MiB from one pool of 512 MiB, and held them while it waited. Cached parts needed the same pool.

**Fix.** A part that this gateway or its owner has cached has a pool of its own. Further parts of a response are granted only while half of the first pool is free, so it takes 256 slow downloads to fill it.

**Tests.** `TestSlowDownloadsDelayNoCachedDownload` and `TestSlowDownloadsLeaveWindowMemoryToOthers`. The tester's cached download takes under 0.1 s.

**Cost.** Up to 64 MiB of memory. Beyond 32 downloads, some load one part at a time.
