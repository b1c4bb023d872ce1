#!/usr/bin/env python3
"""Samples the memory of idle peers once a second: after they join, and again after they have stored and served files.

Needs Linux. Each PEER is "PROGRAM" or "page:PROGRAM". It runs a private copy of that program, so it shares no page with another.
"""
import argparse
import contextlib
import hashlib
import json
import os
import re
import shutil
import statistics
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

TARGET_MIB = 10
# A peer probes its disk and saves positions for two minutes after a request.
SETTLE_SECONDS = 125


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("a process was not ready within 120 s")
        time.sleep(0.1)


def start_process(stack, command, environment=None):
    process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=environment))
    stack.callback(process.terminate)
    return process


def send_request(url, token, body=None, method=None):
    request = urllib.request.Request(url, body, {"Authorization": "Bearer " + token}, method=method)
    with urllib.request.urlopen(request) as response:
        return response.read()


def start_peer(stack, name, home, invitation):
    home.mkdir()
    program, directory = shutil.copy(name.removeprefix("page:"), home), str(home / "data")
    if not name.startswith("page:"):
        return start_process(stack, [program, "peer", "--data-directory", directory, "--invitation", invitation])
    process, link = start_process(stack, [program, "peer", "page", "serve"], {"HOME": str(home)}), home / "holdfast-page.html"
    wait_until(link.exists)
    url, token = re.search(r'href="(.*)#(\w+)"', link.read_text()).groups()
    send_request(url + "api/join", token, json.dumps({"invitation": invitation, "directory": directory}).encode())
    for _ in range(100):
        send_request(url + "api/view", token, b"{}")
    return process


def read_counters(process):
    text = Path(f"/proc/{process.pid}/status").read_text() + Path(f"/proc/{process.pid}/io").read_text()
    return {name: int(value) for name, value in re.findall(r"(\w+):\s+(\d+)", text)}


def report_idle_time(phase, peers, seconds):
    time.sleep(SETTLE_SECONDS)
    samples = {name: [] for name in peers}
    for _ in range(seconds):
        for name, process in peers.items():
            samples[name].append(read_counters(process))
        time.sleep(1)
    for name, series in samples.items():
        resident = [sample["VmRSS"] / 1024 for sample in series]
        print(f"{phase}, {name}: resident median {statistics.median(resident):.1f} MiB, maximum {max(resident):.1f},",
              f"{sum(size >= TARGET_MIB for size in resident)} of {seconds} samples at {TARGET_MIB} or more;",
              f"anonymous median {statistics.median(sample['RssAnon'] for sample in series) / 1024:.1f};",
              f"{series[-1]['write_bytes'] - series[0]['write_bytes']} bytes written", flush=True)


def store_and_read_files(manifest, file_count):
    url, contents = manifest["gateways"][0] + "/v1/files", [os.urandom(1_500_000 if index % 100 == 0 else 10_000) for index in range(file_count)]
    for content in contents:
        send_request(url, manifest["token"], content, "PUT")
    for content in contents:
        if send_request(f"{url}/{hashlib.sha256(content).hexdigest()}", manifest["token"]) != content:
            raise ValueError("a read returned other bytes than were uploaded")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peers", nargs="+", metavar="PEER")
    parser.add_argument("--executable", default="bin/holdfast", help="the program of the servers, and of three other peers")
    parser.add_argument("--base-port", default="0")
    parser.add_argument("--files", type=int, default=2000)
    parser.add_argument("--seconds", type=int, default=600, help="duration of each idle phase")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        start_process(stack, [options.executable, "cluster", "up", "--directory", root / "cluster", "--base-port", options.base_port,
                              "--peers=3", "--gateways=2", "--heartbeat-interval=5s", "--gateway-cache-bytes=0", f"--target={3 + len(options.peers)}"])
        wait_until((root / "cluster/cluster.json").exists)
        manifest, peers = json.loads((root / "cluster/cluster.json").read_text()), {}
        for index, name in enumerate(options.peers):
            invitation = subprocess.check_output([options.executable, "invite", "--cluster-file", manifest["cluster_file"]], text=True)
            peers[name] = start_peer(stack, name, root / f"home-{index}", invitation.strip())
        report_idle_time("After joining", peers, options.seconds)
        before = {name: read_counters(process) for name, process in peers.items()}
        store_and_read_files(manifest, options.files)
        for name, process in peers.items():
            after = read_counters(process)
            print(f"{name} wrote {after['write_bytes'] - before[name]['write_bytes']} bytes, and has {after['VmRSS'] / 1024:.1f} MiB after the reads", flush=True)
        report_idle_time("After serving", peers, options.seconds)


if __name__ == "__main__":
    main()
