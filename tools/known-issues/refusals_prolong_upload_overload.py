"""After another client's burst of 3 s, a gateway refuses most uploads of its only client, which has 32 in parallel, for as long as that uploads.

Promise: "up to 64 parallel transfers are never refused by an otherwise idle gateway" (internal/gateway/admission/README.md).

Trigger: the gateway reaches its peers at 40 Mbit/s in all. One client uploads files of 500 kB over 32 connections, and repeats a refused
upload after 1 s, as Retry-After asks. After 20 s, 60 further connections upload for 3 s, and leave. The script counts the refusals from 30 s
to 50 s after that. `--control` omits the 60 connections.

Cause: classState.refuseWaiter in internal/gateway/admission/class.go extends overloadedUntil by 2 s at each refusal, whatever the number of
requests. Only checkBacklog, which starts an overload, requires over minOverloadCount. While the class is at its limit, each waiter is refused
after 0.4 s, and so renews the overload for the next.

It needs root, unshare, ip and tc.
"""
import collections
import concurrent.futures
import os
import subprocess
import sys
import time

import gateway_support
import harness

BURST_START_SECONDS, BURST_END_SECONDS, COUNT_START_SECONDS, END_SECONDS = 20, 23, 53, 73

gateway_support.enter_namespaces("--net")
subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "up"], check=True)
with harness.start_cluster("--peers", 3, "--target", 3) as cluster:
    gateway_support.limit_downlinks(cluster, "40mbit")
    start_time, results = time.monotonic(), []

    def upload_files(end_seconds, timeout):
        while time.monotonic() - start_time < end_seconds:
            status, body = gateway_support.send_request(cluster, "PUT", "/v1/files", os.urandom(500_000), timeout=timeout)
            results.append((time.monotonic() - start_time, status, body))
            if status != 201:
                time.sleep(1)

    with concurrent.futures.ThreadPoolExecutor(92) as pool:
        tasks = [pool.submit(upload_files, END_SECONDS, timeout=60) for _ in range(32)]
        time.sleep(BURST_START_SECONDS)
        if not harness.IS_CONTROL:
            tasks += [pool.submit(upload_files, BURST_END_SECONDS, timeout=4) for _ in range(60)]
    for task in tasks:
        task.result()
    for label, first_seconds, last_seconds in (("before the burst", 0, BURST_START_SECONDS), ("from 30 s after the burst", COUNT_START_SECONDS, END_SECONDS)):
        statuses = collections.Counter(status for seconds, status, _ in results if first_seconds <= seconds < last_seconds)
        print(f"statuses {label}:", dict(statuses))
        harness.require_setup(statuses[201], "no upload succeeded")
    # A client that is still sending when its upload is refused can see a reset instead of the 503.
    refusals = [body for seconds, status, body in results if seconds >= COUNT_START_SECONDS and status != 201]
    print(f"{len(refusals)} uploads were refused; expected 0", *refusals[:1])
sys.exit(1 if refusals else 0)
