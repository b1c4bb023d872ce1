#!/usr/bin/env python3
"""Record one machine's use of its hardware each second, and a server's metrics and stacks every 10 s. Usage: sample.py ROLE OUTPUT_DIRECTORY"""
import gzip
import itertools
import json
import os
import pathlib
import sys
import threading
import time
import urllib.request

SERVER_SAMPLE_INTERVAL_SECONDS = 10


def read_machine_sample():
    user, nice, system, idle, disk, irq, softirq, steal = map(int, pathlib.Path("/proc/stat").read_text().split()[1:9])
    interfaces = [line.split() for line in pathlib.Path("/proc/net/dev").read_text().splitlines()[2:] if "lo:" not in line]
    sample = {"time": time.time(), "user": user + nice, "kernel": system + irq + softirq, "disk": disk, "steal": steal, "idle": idle,
              "received": max(int(fields[1]) for fields in interfaces), "sent": max(int(fields[9]) for fields in interfaces)}
    try:
        fields = pathlib.Path(f"/proc/{pathlib.Path('node.pid').read_text().strip()}/stat").read_text().split()
        sample.update(process=int(fields[13]) + int(fields[14]), resident_pages=int(fields[23]))
    except OSError:
        pass  # The node is not running.
    return sample


def record_server_samples(path, url):
    request = urllib.request.Request(url, headers={"Authorization": "Bearer " + os.environ["HOLDFAST_TOKEN"]})
    while True:
        time.sleep(SERVER_SAMPLE_INTERVAL_SECONDS - time.time() % SERVER_SAMPLE_INTERVAL_SECONDS)
        start_time = time.time()
        try:
            with urllib.request.urlopen(request, timeout=5) as response:
                text = response.read().decode()
        except OSError as error:
            print(f"{start_time:.0f} {url}: {error}", flush=True)
            continue
        with gzip.open(path, "at") as output:
            print(json.dumps({"time": start_time, "text": text}), file=output)


def main():
    role, directory = sys.argv[1], pathlib.Path(sys.argv[2])
    (directory / "role").write_text(role)
    if role in ("gateway", "coordinator"):
        for name, url in ("metrics", "http://127.0.0.1:7400/metrics"), ("stacks", "http://127.0.0.1:7403/debug/pprof/goroutine?debug=1"):
            if name == "metrics" or os.environ["SLICE"].startswith("0/"):
                threading.Thread(target=record_server_samples, args=(directory / f"{name}.gz", url), daemon=True).start()
    with open(directory / "samples", "a") as output:
        for _ in itertools.repeat(None, 3600):
            print(json.dumps(read_machine_sample()), file=output, flush=True)
            time.sleep(1)


if __name__ == "__main__":
    main()
