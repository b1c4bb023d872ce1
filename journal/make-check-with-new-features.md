# `make check` after takedowns, S3 versions and the new admission

All runs used real processes. The first two shared 32 cores with other jobs, and did not finish their 21 seeds.

## Four seeds at 5cf09c40

Each of the four had one `versions` violation: a CopyObject answered 200 without its version ID. A copy that waited five seconds for the catalog had started its response
with white space. Now only the computation of a new checksum does that, and the next run showed no such violation among its examples.

## Nine seeds at 03430215

Eleven clusters ran at once, on a RAM disk, at a load average of 100 to 220. Seeds 2 to 10 finished, with 5.5 million requests. The report lists only some examples of each rule.

| Rule | Seeds | What the examples show | State |
| --- | --- | --- | --- |
| `convergence` | All nine, 15 to 61 each | 503s and failed lookups in the last audit | A full CI run started on the same machine at that time. That it starved the clusters is an inference. |
| `versions`, `exact-read` | 2, 3 and 9 | S3 requests got 403, with `RequestTimeTooSkewed` where the code is recorded | That answer is right while a gateway's clock is shifted. The checker's new S3 sequences do not expect it, and must be corrected. |
| `copy-limit` | 9, with 1,390; 2, with 184 | Six or seven copies at a limit of five, with each seed's examples at one instant | **Open.** In the one file examined of each seed, a holder had returned after a repair, and the violation began when the 5 s for its reconciliation ended. The surplus copy went 13 to 16 s and 1 to 3 s later. Late evictions [follow CPU starvation](copies-under-starvation.md#deletes-that-answer-202-and-copies-over-the-limit), but the number of files may matter too. |

No other rule was broken. The run needs an idle machine: each of these seeds took over 22 minutes.

## The checker starved itself

I had blamed other jobs. On an idle machine, `b350de86` still had not finished one of 16 seeds after 17 minutes, and I stopped it. Its histories, cut off in their audits, had late evictions in two seeds,
reads or a delete that took over 10 s in four, and three copies at `floor` in one.

A profile showed the cause. The samplers read every byte of every peer three times a second, which took 85% of the checker's eleven cores. The clients and the proxies between all nodes are goroutines of the same process,
so every message waited behind some 250 busy samplers, while the servers were nearly idle.

A sampler now reuses its result for a pack whose identity, size and modification time are unchanged. It reads everything again after a disk fault, in each audit, and in one sample of 50. No rule, timeout or seed changed,
and a model tester judged it as strict as before. So late evictions under CPU starvation are not fixed; the checker no longer causes that starvation.

| Commit | Clusters at once | Seeds | Requests | Violations | Time |
| --- | --- | --- | --- | --- | --- |
| `099ba888`, at a raised priority on a busy machine | 7 | 21 | 34.3 million | 0 | 20 minutes |
| `51a8eebd`, on 16 cores of a busy machine whose host withheld up to 75% of the CPU time | 8 | 21 | 17.9 million | **289, in two seeds** | 20 minutes |
| The same programs, on 32 cores of which the host withheld 23% | 11 | 21 | 20.0 million | **21, in one seed** | 10 minutes |

## Open failures

No run lost a file or returned wrong bytes, and each of these seeds passed in the other two runs. I did not repeat the check until it passed. Whether the changes after `099ba888` made them likelier is unknown.

| Run | Seed | Violations | What the history and the logs show |
| --- | --- | --- | --- |
| Second | 15 | 281 of `copy-limit`, `rejoin-limit` and `no-deletion`, and a delete that took 10.8 s | A leader lost its quorum without any coordinator's fault, while the host withheld most of the CPU time and twelve peers returned. In the one file examined, a repair's copy arrived 7 s after that return, and was the fifth at a limit of four for about 3 s. Four copies remained. |
| Second | 18 | 7 of `delete-visible` | A gateway's clock jumped by 48 hours, which it took for a suspension. It then did not confirm deletes for 1.7 s, so they answered 202. No deleted file was served. Why it did not confirm was not traced. |
| Third | 2 | 21 of `repair-storm` | In the one file examined, a fourth copy was written at a `floor` of three and a limit of five, 12 s after a holder had returned, between faults of three coordinators. The cause was not found. |
