"""Concurrent downloads that their clients cancel fill a gateway's disk to the last byte, so its log store fails and the catalog stops.

Promise: "the cache shrinks to keep 5% of the disk free, at most 8 GiB, and the store may use all of it"
(internal/logstore/README.md). An upload is refused although all peers are online. Transfers are meant to leave 1% free.

Trigger: the only gateway has an ext4 disk of 10 GiB with 600 MiB free. 12 clients request files of 12 MB, and close their connections
0.5 s after the header. Other clients upload objects of 1 kB. `--control` has one such download at a time, without the 0.5 s.

Cause: Disk.ReclaimSpace and Disk.freeBytes in internal/gateway/cache/space.go. index.unusedBytes includes the slots that another
goroutine is erasing for its own write, so a concurrent writer evicts nothing, erases nothing, and still gets isFreed. No later call
restores the reserve: each frees at most its own length, and Disk.Run does not end the retentions of cancelled downloads.

It needs root, unshare, mkfs.ext4, a loop device and 3 GB of disk space.
"""
import collections
import concurrent.futures
import contextlib
import os
import pathlib
import random
import sys
import time

import gateway_support
import harness

DISK_BYTES, INITIAL_FREE_BYTES = 10 << 30, 600 << 20
DOWNLOAD_COUNT, READ_SECONDS = (1, 0) if harness.IS_CONTROL else (12, 0.5)
MAX_SECONDS = 180

gateway_support.enter_namespaces("--mount")
with harness.start_cluster("--peers", 3, "--target", 3) as cluster:
    digests = gateway_support.put_random_files(cluster, 64, 12_000_000)
    harness.require_setup(cluster.send_request("PUT", "/v1/buckets/photos")[0] == 201, "bucket creation failed")
    with gateway_support.move_to_loop_disk(cluster, "gateway-0", DISK_BYTES, INITIAL_FREE_BYTES) as directory:
        gateway_support.wait_for_gateway(cluster)
        end_time, download_statuses, upload_results = time.monotonic() + MAX_SECONDS, [], []

        def cancel_downloads():
            while time.monotonic() < end_time:
                with contextlib.closing(gateway_support.start_request(cluster, "GET", "/v1/files/" + random.choice(digests))) as client_socket:
                    download_statuses.append(client_socket.recv(12).decode())
                    time.sleep(READ_SECONDS)

        def upload_objects():
            while time.monotonic() < end_time:
                upload_results.append(gateway_support.send_request(cluster, "PUT", "/v1/buckets/photos/objects/" + os.urandom(400).hex(), os.urandom(1000)))
                time.sleep(0.05)

        min_free_bytes, log_path = INITIAL_FREE_BYTES, pathlib.Path(cluster.nodes["gateway-0"]["log_file"])
        with concurrent.futures.ThreadPoolExecutor(DOWNLOAD_COUNT + 12) as pool:
            tasks = [pool.submit(function) for function in [cancel_downloads] * DOWNLOAD_COUNT + [upload_objects] * 12]
            while time.monotonic() < end_time:
                min_free_bytes = min(min_free_bytes, gateway_support.get_free_bytes(directory))
                if sum(status == 503 for status, _ in upload_results) >= 12:
                    end_time = 0
                time.sleep(0.25)
        for task in tasks:
            task.result()
        errors = [body.decode().strip() for status, body in upload_results if status != 200]
        disk_full_lines = [line for line in log_path.read_text().splitlines() if "log store has failed" in line and "no space left" in line]
        print("downloads:", dict(collections.Counter(download_statuses)))
        print(f"lowest free space: {min_free_bytes >> 20} MiB; the reserve is {DISK_BYTES // 100 >> 20} MiB")
        print(f"{len(errors)} of {len(upload_results)} uploads failed; expected 0", *errors[:1], *disk_full_lines[:1], sep="\n")
        harness.require_setup(disk_full_lines or not errors, "uploads failed for another reason than a full disk")
sys.exit(1 if disk_full_lines else 0)
