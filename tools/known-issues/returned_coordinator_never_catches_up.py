#!/usr/bin/env python3
"""A coordinator that returns with a backlog never catches up, although its link has ten times the rate of the writes.

Promise: a server with an old disk catches up by itself, and the stop of a minority of coordinators
interrupts the catalog for about a second.

Trigger: one of three coordinators, behind a link of LINK_MBITS (default 25) Mbit/s, is down while about 100 MB of entries
are committed, which is 10 minutes of the brief's 10,000 uploads a minute. Bulk copies generate those entries faster.
Uploads continue at the brief's rate, which needs 2.5 Mbit/s. The control restarts the coordinator without that backlog.

Cause: all groups share one FIFO of 64 MiB for each follower (consensus/transport.go, transport.send). Heartbeats bypass
it, and for each response Raft repeats the probe of a group in StateProbe, with up to 1 MiB of entries. sendMessage
(consensus/messages.go) queues every duplicate. The full queue drops a message, ReportUnreachable returns that group to
StateProbe, and so the queue stays full of duplicates.
"""
import os
import sys
import time

import harness
from growth_support import Writer, get_applied_indexes, log_progress, start_deployment

LINK_MBITS = float(os.environ.get("LINK_MBITS", "25"))
BACKLOG_CHANGE_COUNT = int(os.environ.get("BACKLOG_CHANGE_COUNT", "80000"))
CATCH_UP_TIMEOUT = float(os.environ.get("CATCH_UP_TIMEOUT", "240"))
UPLOADS_PER_SECOND = 167
PROBES_PER_SECOND = 10
FOLLOWER = "coordinator-2"


def measure_lag(deployment):
    """Return the number of entries by which FOLLOWER's applied index is behind, for each group."""
    leader_indexes, follower_indexes = get_applied_indexes(deployment, "coordinator-0"), get_applied_indexes(deployment, FOLLOWER)
    harness.require_setup(leader_indexes, "coordinator-0 has no metrics")
    return [max(0, index - follower_indexes.get(group, 0)) for group, index in leader_indexes.items()]


with start_deployment(proxied_names=[FOLLOWER]) as deployment:
    client, proxy = deployment.client, deployment.proxies[FOLLOWER]
    client.require_success("PUT", "/v1/buckets/growth")
    client.require_success("PUT", "/v1/buckets/growth/objects/source", b"x", {"Content-Type": "text/plain; padding=" + "y" * 200})
    proxy.set_rate(LINK_MBITS)
    deployment.stop_node(FOLLOWER)
    if not harness.IS_CONTROL:
        statuses = client.apply_changes("growth", [dict(action="copy", key=f"{index:07}" + "k" * 1000, source="growth/source") for index in range(BACKLOG_CHANGE_COUNT)])
        harness.require_setup(statuses[200] == BACKLOG_CHANGE_COUNT, f"the bulk copies ended with {statuses}")
    deployment.start_upload_load(UPLOADS_PER_SECOND - PROBES_PER_SECOND)
    writer = Writer(client, "growth", PROBES_PER_SECOND, thread_count=PROBES_PER_SECOND)
    time.sleep(5)
    first_byte_count, start_time, has_caught_up = proxy.byte_count.value, time.monotonic(), False
    deployment.start_node(FOLLOWER)
    while not has_caught_up and time.monotonic() - start_time < CATCH_UP_TIMEOUT:
        time.sleep(15)
        lags = measure_lag(deployment)
        has_caught_up = max(lags) < 20
        log_progress(f"received {(proxy.byte_count.value - first_byte_count) / 1e6:.0f} MB; lag {sum(lags)} entries; {sum(lag >= 20 for lag in lags)} of {len(lags)} groups behind;",
                     f"/healthz {deployment.get_server_page(FOLLOWER, '/healthz')[0]}; {client.get_json('/v1/status').get('file_count')} files")
    upload_rate = client.get_json("/v1/status").get("file_count", 0) / (time.monotonic() - start_time + 5)

    # This step shows the consequence, and does not affect the exit code.
    failure_count, acknowledged_count, kill_time = len(writer.failures), len(writer.acknowledged), time.monotonic()
    deployment.stop_node("coordinator-1")
    time.sleep(40)
    writer.stop_uploads()
    failures = writer.failures[failure_count:]
    log_progress(f"in the 40 s after coordinator-1 was killed: {len(writer.acknowledged) - acknowledged_count} of {40 * PROBES_PER_SECOND} probe uploads acknowledged,",
                 f"{len(failures)} refused" + (f", the last after {failures[-1][0] - kill_time:.0f} s" if failures else ""))
    harness.require_setup(not has_caught_up or upload_rate > UPLOADS_PER_SECOND / 2, f"upload_rate is {upload_rate:.0f}/s; expected about {UPLOADS_PER_SECOND}")
print("the coordinator caught up" if has_caught_up else f"FAULT: the coordinator has not caught up after {CATCH_UP_TIMEOUT:.0f} s")
sys.exit(0 if has_caught_up else 1)
