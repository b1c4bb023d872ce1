# A large file's repair once read its first 13 MB twice

**Open, and not traced.** `TestLargeRepairResumes/sources_stop` failed once, under the race detector, at a load average of about 300 on 32 cores. After its sources had restarted, the repair read 13.8 MB again, which was all that it had read. The test allows 6.3 MB. The file got its copy.

The logs have no warning. The gateway's window of parts in flight is the same as in 67e65ec4, so the destination's parts were probably not used. Repairs to several destinations and the peer's contact ID had just been added, so it may be a regression of either.

| Repeats of that case | Runs | Most bytes read twice |
| --- | --- | --- |
| With the race detector | 16 | 1.2 MB |
| The same, ten at once on four cores | 10 | 1.1 MB. One had not finished its copy after a minute. |
| Without it | 20 | 0.2 MB |
| 67e65ec4 | 16 | 0.3 MB |

The next attempt should log what `ResumeWrite` answers.
