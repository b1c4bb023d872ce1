"""After one short overload, an idle gateway refuses most reads of a client with 32 parallel transfers, for as long as that client reads.

Promise: "up to 64 parallel transfers are never refused by an otherwise idle gateway" (internal/gateway/admission/README.md),
and the files' holders are online.

Trigger: three holders have `--uplink 3Mbit/s`. 200 clients read uncached photos for 5 s, and leave. The gateway is then idle for
60 s. One client then reads other photos over 32 HTTP/1.1 connections for 20 s. `--control` omits the 200 clients.

Cause: classState.dropShare (internal/gateway/admission/class.go) changes only in addDropSample, and not with time. While it is at
least minDropShare, Permit.MayDropEarly (permit.go) lets fetch.Fetcher.Fetch drop each read that is predicted to be late, once over 8
are in flight. Permit.Finish counts each such drop in dropShare, so the state maintains itself without any overload.
"""
import sys
import time

import gateway_support
import harness

IDLE_SECONDS = 60

with harness.start_cluster("--peers", 3, "--target", 3) as cluster:
    digests = gateway_support.put_random_files(cluster, 600, 200_000)
    gateway_support.limit_uplinks(cluster, "3Mbit/s")
    if not harness.IS_CONTROL:
        results = gateway_support.read_in_parallel(cluster, digests[300:], worker_count=200, duration=5, timeout=4)
        print("200 parallel reads:", dict(results))
    time.sleep(IDLE_SECONDS)
    results = gateway_support.read_in_parallel(cluster, digests[:300], worker_count=32, duration=20)
    print(f"32 parallel reads after {IDLE_SECONDS} idle seconds:", dict(results))
    refused_count = sum(count for result, count in results.items() if result.startswith("503"))
    harness.require_setup(refused_count + results["ok"] == results.total(), "a read had another result than 200 or 503")
    print(f"{refused_count} of {results.total()} reads were refused; expected 0")
sys.exit(1 if refused_count else 0)
