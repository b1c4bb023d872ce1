# Slow readers exhausted a gateway's memory

**Found by** a model tester. 80 HTTP/2 connections, each with 240 photos of 300 kB outstanding and reading 32 KiB/s, took 4.84 GB. The gateway reported 0.54 GB of response memory.

**Cause.** A response without response memory waits on the disk, but held a segment of 256 KiB while its write blocked. No budget counted that, nor responses of up to 64 KiB, nor the 144 KiB in which a TLS connection merges its records.

**Fix.** Each now has a budget, of which one client cannot take all. Without room, a response is slower and is not refused: it sends slices of 16 KiB from the disk, and TLS writes each record by itself. The same visitors take 1.14 GB.

Refusing before the header would let 2,000 slow responses lock everybody out. A few segments for each connection would let a paused download block its connection's other streams.

**Tests.** `TestSlowReadersHoldBoundedMemory`, `TestSlowClientLeavesResponseMemoryToOthers`, and `TestRangesReturnExactBytesAndFetchOnlyTheirChunks` for the slices.

**Cost.** While 512 segments wait for clients, further responses from the disk read and decrypt each chunk four times.
