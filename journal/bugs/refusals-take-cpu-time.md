# Refusals take the CPU time of admitted requests

**Found by** model testers who overloaded one gateway on one core. Both symptoms are still open.

The real runs below are single ones, on 32 cores with a load average of 90 to 410. Two clusters ran at once with their gateways on the same core, so each pair is comparable, but no figure is a capacity.

## Small uploads

**Symptom.** At five times the capacity for uploads of 8 kB, about a quarter of it is in time.

**Cause.** In part, every request with a body passed through `net/http`.

**Partial fix.** The loop of plain reads also serves a `PUT` of up to 64 KiB without `Expect`. It reads the body only when the handler does, discards the rest after the response, and watches for the
client's departure from the body's end. With an empty handler, a refusal and its client take 8 allocations instead of 27, and 12 to 14 µs instead of 20 to 25.

On the starved machine that did not show: at 3,000 uploads a second, 205 were in time before and 192 after. In a later pair of consecutive runs on a core of their own, at a load average of about 100,
1,741 and 2,014 of 3,040 requests a second were in time, and 853 and 1,350 of 7,540. The capacity is at least 2,000, so five times that was not offered. A real refusal also pays for its signature and for receiving the body, and four of them for each upload stay a large share.

**Tests.** `TestRefusalOfUploadCostsLikeRefusalOfRead`, those of `body_test.go`, `TestCheckClientSeesCloseAfterSmallUploadAtOnce`, and `FuzzSameAnswersAsNetHTTP` with uploads.

**Cost.** On Linux, a small upload's context ends up to 50 ms after its client has left. The check before a commit asks the kernel, and is not delayed.

## Clients that retry at once

**Symptom.** `TestClientsThatRetryRefusalsAtOnceLeaveCPUTimeForAdmittedReads`, an expected failure.

**Cause.** One window starts for each round trip of the marker, and that round trip grows with the number of clients that are being refused.

**Failed attempts.** A refusal waited for the next start of a request, or until 0.75 s after its arrival, and at most half of the connections waited so. The second version did that only for 3 s after two round trips
of 40 ms. Both passed the test, the second with 57% of the capacity. Neither was kept. Cells are reads by hash of 60 kB that were in time in a second.

| Load | Version | Without the delay | With it |
| --- | --- | --- | --- |
| At most 1,500 at a time | First | 1,344 | 1,732 |
| At most 3,000 at a time | First | 998 | 1,127 |
| 5,000 a second | First | 2,113 | **1,573** |
| 3,500 clients that retry at once | Second | 768, 1, 964, 622 | 733, 16, 947, 593 |
| 5,000 a second | Second | 882, 1,303 | **184, 631** |

A delayed refusal cost two to three times a prompt one, probably for its connection, its stack and the watch for its client. So the delay gained little or nothing against retries, and cost other overloads a quarter to
four fifths of their goodput. The test's model has none of those costs.

Not tried: to delay only a request that repeats its connection's refused target, or to widen the window while that raises the rate of starts.

In runs with half of the reads by name, about 4,000 waited for their lookups, before the admission, and few were refused. The coordinators were starved too, so that may be the machine's fault.
