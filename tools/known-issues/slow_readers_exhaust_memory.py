"""80 slow visitors of a photo gallery make a gateway use over 4 GB of memory, the size of its machine in docs/performance.md.

Promise: responses wait for their clients in 512 MiB of response memory, or else on the disk (internal/gateway/README.md,
Large responses), and the cache's size plus 3 GiB suffices as GOMEMLIMIT (docs/performance.md).

Trigger: 80 HTTP/2 connections each request 240 photos of 300 kB within 30 s, and read 32 KiB/s, which is 3.7 times the minimum rate.
GOMEMLIMIT is as documented, so garbage does not count. `--control` reads at full speed.

Cause: Content.WriteTo in internal/gateway/read/content.go. A response that got no response memory is pinned on the disk, but readPinned
then loads a segment of 256 KiB, and holds it for as long as writer.Write blocks. No budget counts that buffer; http2conn charges 12 KiB.

It needs openssl, and 5 GB of memory.
"""
import random
import sys
import time

import gateway_support
import harness

CONNECTION_COUNT, PHOTO_COUNT = 80, 240
ROUND_SECONDS = 0.125
READ_BYTES = 1 << 30 if harness.IS_CONTROL else 16 << 10
MAX_RESIDENT_BYTES = 4e9

with harness.start_cluster("--peers", 3, "--target", 3) as cluster:
    digests = gateway_support.put_random_files(cluster, PHOTO_COUNT, 300_000)
    gateway_support.restart_nodes(cluster, ["gateway-0"], gateway_support.create_tls_flags(cluster.directory), prefix=["env", "GOMEMLIMIT=3328MiB"])
    gateway_support.wait_for_gateway(cluster, uses_tls=True)
    harness.require_setup(all(gateway_support.read_file(cluster, digest, uses_tls=True) == "ok" for digest in digests), "a read failed")
    clients = [gateway_support.HTTP2Client(cluster) for _ in range(CONNECTION_COUNT)]
    peak_bytes, received_bytes, round_index, end_time = 0, 0, 0, time.monotonic() + 60
    while time.monotonic() < end_time and peak_bytes <= 1.25 * MAX_RESIDENT_BYTES:
        for client in clients:
            if round_index < PHOTO_COUNT:
                client.send_get("/v1/files/" + random.choice(digests))
            if harness.IS_CONTROL or round_index % 4 == 0:
                received_bytes += client.discard_bytes(READ_BYTES)
        time.sleep(ROUND_SECONDS)
        peak_bytes, round_index = max(peak_bytes, gateway_support.get_resident_bytes(cluster.nodes["gateway-0"]["pid"])), round_index + 1
    metrics = gateway_support.get_metrics(cluster, uses_tls=True)
    print(f"the gateway reports {metrics.get('holdfast_gateway_response_memory_bytes', 0) / 1e9:.2f} GB of response memory")
    print(f"the clients received {received_bytes / 1e6:.0f} MB")
    print(f"the gateway's resident memory reached {peak_bytes / 1e9:.2f} GB; expected at most {MAX_RESIDENT_BYTES / 1e9:.0f} GB")
sys.exit(1 if peak_bytes > MAX_RESIDENT_BYTES else 0)
