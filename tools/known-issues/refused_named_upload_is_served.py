#!/usr/bin/python3
"""An upload by name gets 503, its hash gets 200 while the catalog is down, and 404 afterwards.

Promise: a file is saved only when its upload is acknowledged.
Trigger: the coordinator is killed during uploads by name. No peer restarts.
Cause: the file is committed before its name, and the gateway deletes it again once it can cancel the name's commit.
--control: the uploads are by hash.
"""
import concurrent.futures, hashlib, os, sys, time
from harness import IS_CONTROL, require_setup, start_cluster, wait_until

with start_cluster("--peers", 6, "--gateways", 2, "--retention", "720h") as cluster, concurrent.futures.ThreadPoolExecutor(24) as pool:
    cluster.send_request("PUT", "/v1/buckets/data")
    coordinators = cluster.list_nodes("coordinator")

    def upload_until_refused(_):
        for _ in range(2000):
            digest = hashlib.sha256(content := os.urandom(20000)).hexdigest()
            if cluster.send_request("PUT", "/v1/files" if IS_CONTROL else "/v1/buckets/data/objects/" + digest, content)[0] == 503:
                return digest
        require_setup(False, "no upload was refused")

    def read_hash(digest):
        return cluster.send_request("GET", "/v1/files/" + digest, gateway=1)[0]
    for round_index in range(3):
        uploads = pool.map(upload_until_refused, range(24))
        time.sleep(1)
        cluster.kill_nodes(coordinators)
        refused = list(uploads)
        served = [digest for digest, status in zip(refused, pool.map(read_hash, refused)) if status == 200]
        cluster.start_nodes(coordinators)
        require_setup(wait_until(lambda: cluster.send_request("PUT", "/v1/files", os.urandom(9))[0] == 201, 60), "the catalog has not returned")
        time.sleep(5)
        vanished = [digest for digest in served if read_hash(digest) == 404]
        print(f"round {round_index}: {len(refused)} uploads got 503, {len(served)} of them 200 by hash in the outage, and {len(vanished)} of those 404 afterwards")
        if vanished:
            sys.exit(1)
