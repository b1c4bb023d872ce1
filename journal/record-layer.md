# The TLS record layer, AES-GCM and the runtime

Code: `internal/base/rawsocket` and `internal/base/hugepages`. The AES-GCM and the record layer were removed again: the project keeps cryptography in well-kept libraries.

## Problem

The target was twice the third release's bytes for each gateway core, and [the last attempt](receive-path.md#distance-to-the-roofline) reached 1.0 to 1.3 times.
A new profile of `b350de86` put 20% of the CPU time in Go's AES-GCM and 8% in `memmove`, nearly all of it in and around `crypto/tls`.

## Each change by itself

| Change | Gateways' CPU time for each byte |
| --- | --- |
| AES-GCM with VAES, and a record layer that uses it | −16.4% |
| Raw system calls for clients' sockets and for cached disk reads | −4.4% |
| Huge pages for the heap | −4.8%, −2.5% |
| A reader of a home link sleeps until the end of its frame or record | −2.1% |
