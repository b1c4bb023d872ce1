# An eviction removed the only intact reachable copy

**Found by** a model tester.

**How it showed.** A returning holder was read back for 95 s. A file that was read first was damaged after 40 s, and the intact copy elsewhere was removed.

**Cause.** The callers of the guard stamped everything that they had ever verified with the current time and connection.

**Fix.** An `observation` gets its time and connection before the read, and the guard takes nothing else. It renews old ones by proofs of every part, for 500 files of an eviction or the volume of a drop.
Reading again instead would never end for a volume that takes over 30 s. A pass of proofs counts from its last request, so damage during a long pass can still go unnoticed: that window is the time of a disk, not of an uplink.

**Tests.** `TestDamageDuringLongReadBackPermitsNoRemoval`. The mock peers of `TestReleaseEndsAfterInterruptedVerification` now answer proofs, as real ones do.

**Cost.** After a read-back of over 25 s, the remaining holder reads the files from its disk once more, and answers one request for each file or MiB. An eviction fetches a fencing token for each 500 files.
