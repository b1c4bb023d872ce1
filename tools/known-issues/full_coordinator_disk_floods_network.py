#!/usr/bin/env python3
"""While one coordinator's disk is full, the healthy coordinators send it the same entries ten times a second, without end.

Promise: the consensus README's "Storage faults" (a replica with a full disk only hands its leadership over), and the
sizing of coordinators. The duplicates take gigabits a second and most of the healthy coordinators' CPU time.

Trigger: the disk of one of three coordinators (a tmpfs, so the script needs root) fills up, and about 100 MB of entries
are then committed, which is 10 minutes of the brief's 10,000 uploads a minute. Bulk copies generate those entries faster.
The traffic is then measured on an idle cluster. The control leaves the disk's space free.

Cause: a new leader probes each follower. The full replica answers heartbeats, but its acknowledgement waits for the disk,
so it stays in StateProbe. For each response to a heartbeat, Raft repeats the probe with up to 1 MiB of entries, and
sendMessage (consensus/messages.go) sends each one, although contact.hasStorageFault is set.
"""
import os
import shutil
import subprocess
import sys
import time

import harness
from growth_support import log_progress, start_deployment

FOLLOWER = "coordinator-2"
MEASUREMENT_SECONDS = 20
MAX_IDLE_MBITS = 50


def mount_disk(root, cleanups):
    (root / FOLLOWER).mkdir()
    harness.require_setup(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=900m", "tmpfs", root / FOLLOWER]).returncode == 0, "mount failed")
    cleanups.callback(subprocess.run, ["umount", root / FOLLOWER])


def read_counters(deployment):
    """Return the bytes that FOLLOWER has read, and the CPU seconds of the other two coordinators."""
    with open(f"/proc/{deployment.processes[FOLLOWER].pid}/io") as counters:
        byte_count = int(counters.readline().split()[1])
    tick_count = 0
    for name in ("coordinator-0", "coordinator-1"):
        with open(f"/proc/{deployment.processes[name].pid}/stat") as stat:
            tick_count += sum(map(int, stat.read().rsplit(")", 1)[1].split()[11:13]))
    return byte_count, tick_count / os.sysconf("SC_CLK_TCK")


def measure_idle_cluster(deployment):
    """Log the load of a cluster that gets one upload at a time, and return the Mbit/s that FOLLOWER receives."""
    (first_bytes, first_cpu), start_time, latencies = read_counters(deployment), time.monotonic(), []
    while time.monotonic() - start_time < MEASUREMENT_SECONDS:
        request_time = time.monotonic()
        deployment.client.send_request("PUT", f"/v1/buckets/growth/objects/{os.urandom(8).hex()}", os.urandom(100))
        latencies.append(time.monotonic() - request_time)
        time.sleep(0.2)
    (last_bytes, last_cpu), duration = read_counters(deployment), time.monotonic() - start_time
    megabits = (last_bytes - first_bytes) * 8e-6 / duration
    log_progress(f"{FOLLOWER} receives {megabits:.0f} Mbit/s; the other two use {(last_cpu - first_cpu) / duration:.2f} cores;",
                 f"uploads take {sorted(latencies)[len(latencies) // 2] * 1000:.0f} ms in the median, and at most {max(latencies) * 1000:.0f} ms")
    return megabits


with start_deployment(prepare_root=mount_disk) as deployment:
    client, disk = deployment.client, deployment.root / FOLLOWER
    client.require_success("PUT", "/v1/buckets/growth")
    client.require_success("PUT", "/v1/buckets/growth/objects/source", b"x", {"Content-Type": "text/plain; padding=" + "y" * 200})
    if not harness.IS_CONTROL:
        with open(disk / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - (1 << 20))
    statuses = client.apply_changes("growth", [dict(action="copy", key=f"{index:07}" + "k" * 1000, source="growth/source") for index in range(80000)])
    log_progress(f"bulk copies: {dict(statuses)}; {FOLLOWER}: {deployment.get_server_page(FOLLOWER, '/healthz')}")
    harness.require_setup(statuses[200] > 70000 and deployment.processes[FOLLOWER].poll() is None, "the bulk copies failed, or the coordinator exited")
    time.sleep(10)
    megabits = min(measure_idle_cluster(deployment) for _ in range(2))
print(f"FAULT: {megabits:.0f} Mbit/s of duplicates; expected less than {MAX_IDLE_MBITS}" if megabits > MAX_IDLE_MBITS else "no duplicates")
sys.exit(1 if megabits > MAX_IDLE_MBITS else 0)
