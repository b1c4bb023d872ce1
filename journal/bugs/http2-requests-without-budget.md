# HTTP/2 requests had no budget

**Symptom.** 1,000 anonymous connections, each with a send window of zero and 250 requests, took a gateway from 43 to 2,225 MB. They sent 3.3 MB. At the limit of 16,384 connections that would be over 35 GB.

**Cause.** Handlers were limited only for each connection, and their headers were outside the budget of HTTP/1. Each connection could also leave 1 MiB of a body unread.
The answer to an oversized header had no write deadline, so it waited for a window for ever.

**Fix.** A server's connections share 256 MiB for running requests, beyond 64 KiB each, and a request over that gets `REFUSED_STREAM`. A connection's receive window grows from 64 KiB to 1 MiB at its first body, while a second
budget of 512 MiB lasts. Any response without a deadline waits two minutes for a window. The same 1,000 connections now take 487 MB, and 595 to 787 MB with the largest headers, garbage included.

| Other option | Why not |
| --- | --- |
| Charge the buffered bytes of bodies, and reset a stream beyond the budget | Uploads that wait for admission would fail instead of arriving more slowly. |
| Close the connection with the largest charge | Among many small attacking connections, that is a visitor's gallery. |

While the budget is used up, each connection still gets about five requests at a time.
