#!/usr/bin/env python3
"""An empty log store behind a link of 10 Mbit/s is never refilled, and its gateway never becomes healthy.

Promise: a server with an empty disk catches up by itself.

Trigger: 84 shards of about 2.7 MiB each, and a gateway that restarts with an empty disk behind a link of LINK_MBITS
(default 10) Mbit/s. The cluster is idle. The snapshots need about 200 s of that link. The control has 40 Mbit/s.

Cause: each group's leader sends its snapshot at once, in chunks of 1 MiB that queue on one connection
(logstore/replicator/snapshot.go, sendSnapshot). chunkTimeout is a minute and includes that wait, so below 84 MiB a minute
(11.7 Mbit/s) the chunks time out. A failed chunk restarts its snapshot from the first byte, at the end of the same queue.
"""
import collections
import os
import shutil
import sys
import time

import harness
from growth_support import log_progress, start_deployment

LINK_MBITS = 40 if harness.IS_CONTROL else float(os.environ.get("LINK_MBITS", "10"))
GATEWAY = "gateway-2"
CHANGE_COUNT = 50000

with start_deployment(proxied_names=[GATEWAY]) as deployment:
    client, proxy = deployment.client, deployment.proxies[GATEWAY]
    client.require_success("PUT", "/v1/buckets/growth")
    client.require_success("PUT", "/v1/buckets/growth/objects/source", b"x")
    deployment.stop_node(GATEWAY)
    shutil.rmtree(deployment.root / GATEWAY)
    statuses = client.apply_changes("growth", [dict(action="copy", key=f"{index:07}" + "k" * 1000, source="growth/source") for index in range(CHANGE_COUNT)])
    harness.require_setup(statuses[200] == CHANGE_COUNT, f"the bulk copies ended with {statuses}")
    exit_code, backup = deployment.run_command("backup", deployment.root / "catalog.backup")
    harness.require_setup(exit_code == 0, f"backup failed: {backup}")
    catalog_bytes = (deployment.root / "catalog.backup").stat().st_size
    transfer_seconds = catalog_bytes * 8e-6 / LINK_MBITS
    timeout = max(2 * transfer_seconds, 180)
    log_progress(f"the catalog has {catalog_bytes / 1e6:.0f} MB, which need {transfer_seconds:.0f} s at {LINK_MBITS} Mbit/s")
    proxy.set_rate(LINK_MBITS)
    first_byte_count, start_time, is_refilled = proxy.byte_count.value, time.monotonic(), False
    deployment.start_node(GATEWAY)
    while not is_refilled and time.monotonic() - start_time < timeout:
        time.sleep(20)
        groups = client.get_json("/v1/catalog-log").get("groups", [])
        states = collections.Counter(copy["state"] for group in groups for copy in group["copies"] if copy["address"] == deployment.addresses[GATEWAY])
        errors = {copy["error"] for group in groups for copy in group["copies"] if copy.get("error")}
        is_refilled = set(states) == {"current"}
        log_progress(f"received {(proxy.byte_count.value - first_byte_count) / 1e6:.0f} MB; groups {dict(states)}; /healthz {deployment.get_server_page(GATEWAY, '/healthz')[0]}; {errors or ''}")
print("the store was refilled" if is_refilled else f"FAULT: the store is not refilled after {timeout:.0f} s; the transfer needs {transfer_seconds:.0f} s")
sys.exit(0 if is_refilled else 1)
