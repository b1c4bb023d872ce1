#!/usr/bin/env python3
"""A file whose only online holder has a throttled uplink with a long queue gets 503 for most reads.

Promise: an acknowledged file stays readable whenever any one of its holders is reachable.

Trigger: the holder's uplink has 64 kbit/s and a queue of 4 s. `--control` has 256 kbit/s and a queue of 2 s.

Cause: transfer.refreshHolders (internal/gateway/fetch/plan.go) gives up on a holder after the fixed health.SilenceTimeout of 3 s.
A probe's answer, or one retransmission, waits for the whole queue.

It needs root, unshare, ip and tc.
"""
import os
import subprocess
import sys
import time

import gateway_support
import harness

READ_SECONDS = 60

gateway_support.enter_namespaces("--net")
subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "up"], check=True)
with harness.start_cluster("--peers", 3, "--target", 3) as cluster:
    gateway_support.restart_nodes(cluster, ["gateway-0"], ["--cache-bytes=0"])
    gateway_support.wait_for_gateway(cluster)
    digest = cluster.put_file(os.urandom(100_000))
    cluster.kill_nodes(cluster.list_nodes("peer")[1:])
    port = next(flag for flag in cluster.nodes["gateway-0"]["command"] if flag.startswith("--link-address")).rsplit(":", 1)[1]
    rate, latency = ("256kbit", "2s") if harness.IS_CONTROL else ("64kbit", "4s")
    for arguments in ("qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:1 htb rate 1gbit quantum 1514",
                      f"qdisc add dev lo parent 1:1 tbf rate {rate} burst 4k latency {latency}",
                      f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1"):
        subprocess.run(["tc", *arguments.split()], check=True)
    statuses, deadline = [], time.monotonic() + READ_SECONDS
    while time.monotonic() < deadline:
        statuses.append(gateway_support.send_request(cluster, "GET", "/v1/files/" + digest)[0])
    states = [copy["state"] for copy in cluster.get_copies(digest)["copies"]]
    print("the holders' states:", states)
    harness.require_setup("online" in states, "the holder has lost its session")
    print(f"{statuses.count(503)} of {len(statuses)} reads were refused; expected 0")
sys.exit(1 if 503 in statuses else 0)
