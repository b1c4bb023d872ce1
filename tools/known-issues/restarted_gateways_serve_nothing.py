#!/usr/bin/python3
"""If every gateway restarts while the catalog is down, reads by hash get 503 although all holders are online.

Promise: an acknowledged file stays readable whenever any one of its holders is reachable.
Trigger: the coordinator is down, and both gateways are restarted one after the other with SIGTERM.
Cause: a gateway accepts no credential and serves no shard until the root group has registered its incarnation
(internal/gateway/README.md, "Confirmation of a gateway"). A confirmed gateway cannot pass its confirmation on.
--control: one gateway keeps running.
"""
import os, signal, sys, time
import harness

with harness.start_cluster("--peers", 4, "--target", 3, "--gateways", 2) as cluster:
    content = os.urandom(1000)
    path = "/v1/files/" + cluster.put_file(content)
    time.sleep(5)
    cluster.kill_nodes(["coordinator-0"])
    for name in cluster.list_nodes("gateway")[:1 if harness.IS_CONTROL else 2]:
        cluster.signal_nodes([name], signal.SIGTERM)
        time.sleep(8)
        cluster.kill_nodes([name])
        cluster.start_nodes([name])
        time.sleep(5)
    is_served = harness.wait_until(lambda: cluster.send_request("GET", path) == (200, content), 20)
    print("served:", is_served, "" if is_served else cluster.send_request("GET", path))
sys.exit(int(not is_served))
