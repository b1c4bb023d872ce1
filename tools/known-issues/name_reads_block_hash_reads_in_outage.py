"""While the catalog is down, reads by name hold their connections for 10 s each, until the gateway resets reads by hash and /healthz.

Promise: with the catalog down, a gateway that kept running serves reads by hash and keeps /healthz at 200; reads by name get 503.
Trigger: two of three coordinators are killed, while clients read names at a rate above a tenth of the port's connection limit a second.
The script lowers that limit to 1,638 with a descriptor limit of 4,096, and reads 300 names a second. At the highest limit, 16,384, it takes 1,640.
Cause: each read by name waits for names.callTimeout (10 s), although the gateway's leases have long shown that the shard has no
leader. The listener then closes every new connection, whatever it would have requested.
--control applies the same load with the catalog running.
"""
import asyncio
import collections
import hashlib
import os
import resource
import sys
import time

from catalog_support import Cluster, start_cluster
from harness import IS_CONTROL, require_setup

DESCRIPTOR_LIMIT, NAME_READS_PER_SECOND, DURATION, OBJECT_COUNT = 4096, 300, 25, 50
# The first seconds are not judged, so that the gateway can detect the outage.
DETECTION_TIME = 12


class LimitedCluster(Cluster):
    def add_node(self, role, host=None):
        node = super().add_node(role, host)
        if role == "gateway":
            node.command_prefix = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"]
        return node


async def record_status(cluster, path, status_counts):
    host, port = cluster.gateways[0].http_address.split(":")
    try:
        reader, writer = await asyncio.open_connection(host, int(port))
        writer.write(f"GET {path} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {cluster.token}\r\nConnection: close\r\n\r\n".encode())
        try:
            status = (await asyncio.wait_for(reader.read(), 30))[9:12].decode()
        finally:
            writer.close()
    except (OSError, asyncio.TimeoutError):
        status = ""
    status_counts[status or "no response"] += 1


async def run_load(cluster, digests):
    counts, tasks, name_count, start_time = collections.defaultdict(collections.Counter), [], 0, time.monotonic()
    while (elapsed := time.monotonic() - start_time) < DURATION:
        requests = [("hash", "/v1/files/" + digests[name_count % OBJECT_COUNT]), ("healthz", "/healthz")] if elapsed > DETECTION_TIME else []
        while name_count < elapsed * NAME_READS_PER_SECOND:
            requests.insert(0, ("name", f"/v1/buckets/test/objects/photo-{name_count % OBJECT_COUNT}"))
            name_count += 1
        tasks += [asyncio.create_task(record_status(cluster, path, counts[kind])) for kind, path in requests]
        await asyncio.sleep(0.05)
    await asyncio.gather(*tasks)
    return counts


hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
require_setup(hard_limit >= 2 * DESCRIPTOR_LIMIT, f"the descriptor limit is {hard_limit}; expected at least {2 * DESCRIPTOR_LIMIT}")
resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
with start_cluster(LimitedCluster) as cluster:
    contents = [os.urandom(3000) for _ in range(OBJECT_COUNT)]
    for index, content in enumerate(contents):
        require_setup(cluster.put_object(f"photo-{index}", content) == 200, "upload refused")
    time.sleep(1)
    if not IS_CONTROL:
        for coordinator in cluster.coordinators[:2]:
            coordinator.stop_process()
    counts = asyncio.run(run_load(cluster, [hashlib.sha256(content).hexdigest() for content in contents]))
    for kind, status_counts in sorted(counts.items()):
        print(kind, dict(status_counts))
    failed_kinds = [kind for kind in ("hash", "healthz") if counts[kind]["200"] < 0.95 * sum(counts[kind].values())]
    print(f"FAULT: over 5% of these requests failed: {failed_kinds}" if failed_kinds else "reads by hash and /healthz were served")
    sys.exit(1 if failed_kinds else 0)
