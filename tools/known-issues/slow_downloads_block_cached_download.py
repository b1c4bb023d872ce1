"""While one client's 64 downloads wait for slow holders, a download that the gateway has cached waits 30 s and then gets 503.

Promise: an overloaded gateway refuses early, and prefers cached reads to downloads (docs/monitoring.md). "Hits are refused only
when they alone exceed its CPU" (internal/gateway/admission/README.md).

Trigger: three holders have `--uplink 10Mbit/s`. One client starts 64 downloads of uncached files of 8.5 MB. Another then requests a file of
8.5 MB that is in the gateway's disk cache. `--control` starts 32 downloads.

Cause: Content.pinRange in internal/gateway/read/large.go takes Reader.WindowMemory also for parts that are on the disk. 64 downloads hold
all 512 MiB of it while they wait for holders, and admission, which lets the hit start at once, does not know of that wait.
"""
import sys
import time

import gateway_support
import harness

DOWNLOAD_COUNT = 32 if harness.IS_CONTROL else 64
# The gateway's deadline for a read is 1 s plus 2 s for each MB.
FILE_BYTES, MAX_SECONDS = 8_500_000, 18

with harness.start_cluster("--peers", 3, "--target", 3) as cluster:
    cached_digest, *digests = gateway_support.put_random_files(cluster, DOWNLOAD_COUNT + 1, FILE_BYTES)
    harness.require_setup(gateway_support.read_file(cluster, cached_digest) == "ok", "the first read failed")
    gateway_support.limit_uplinks(cluster, "10Mbit/s")
    sockets = [gateway_support.start_request(cluster, "GET", "/v1/files/" + digest) for digest in digests]
    time.sleep(2)
    start_time = time.monotonic()
    result = gateway_support.read_file(cluster, cached_digest)
    seconds = time.monotonic() - start_time
    print(f"the cached download's result after {seconds:.1f} s: {result}")
    for client_socket in sockets:
        client_socket.close()
sys.exit(0 if result == "ok" and seconds <= MAX_SECONDS else 1)
