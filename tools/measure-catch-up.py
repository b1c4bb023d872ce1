#!/usr/bin/env python3
"""Times the catch-up of a coordinator or log store behind a slow link, at 84 shards and 167 uploads a second.

A TCP proxy at the server's advertised address limits what it receives. The catch-up ends when its /healthz is 200, and
its lag is then checked at the other servers. The least time is the backlog divided by the rate that the steady traffic leaves.
"""
import argparse
import concurrent.futures
import contextlib
import itertools
import json
import multiprocessing
import os
import shutil
import socket
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

SHARD_COUNT = 84
UPLOADS_PER_SECOND = 167
STEADY_SECONDS = 10
# A copy to a key of 1,000 bytes adds about this much to the log, and to a snapshot.
BYTES_PER_COPY = {"returned": 1100, "emptied": 4800}


def wait_until(condition, timeout=180):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition was not met within {timeout} s")
        time.sleep(0.25)


def run_proxy(listen_port, target_port, bytes_per_second, byte_count):
    """Forward TCP on loopback. All connections toward target_port share bytes_per_second.value; 0 is unlimited."""
    lock, next_send_time = threading.Lock(), [0.0]

    def copy_stream(source, destination, is_limited):
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                if is_limited:
                    with lock:
                        byte_count.value += len(data)
                        rate, now = bytes_per_second.value, time.monotonic()
                        next_send_time[0] = send_time = max(next_send_time[0], now - 0.05) + len(data) / rate if rate else now
                    time.sleep(max(0, send_time - now))
                destination.sendall(data)
        for stream in (source, destination):
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)

    listener = socket.create_server(("127.0.0.1", listen_port))
    while True:
        client = listener.accept()[0]
        try:
            server = socket.create_connection(("127.0.0.1", target_port))
        except OSError:
            client.close()
            continue
        for stream in (client, server):
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=copy_stream, args=(client, server, True), daemon=True).start()
        threading.Thread(target=copy_stream, args=(server, client, False), daemon=True).start()


class Cluster:
    """Three coordinators, three log stores, a gateway and four peers. The server slow_name is behind the proxy."""

    def __init__(self, options, root, slow_name, cleanups):
        self.options, self.root, self.token = options, root, ""
        self.commands, self.processes, self.addresses, self.urls = {}, {}, {}, {}
        self.cluster_flag = f"--cluster-file={root / 'cluster-file.json'}"
        self.bytes_per_second, self.byte_count = multiprocessing.RawValue("d", 0), multiprocessing.RawValue("q", 0)
        cleanups.callback(lambda: [self.stop_process(name) for name in list(self.processes)])
        ports = itertools.count(options.base_port)
        for role, count, flags in (("coordinator", 3, ["--cache-bytes=512MiB"]), ("log-store", 3, []), ("gateway", 1, ["--disk-cache-bytes=0"])):
            for name in (f"{role}-{index}" for index in range(count)):
                link_port, http_port = next(ports), next(ports)
                advertised_port = next(ports) if name == slow_name else link_port
                if name == slow_name:
                    proxy = multiprocessing.Process(target=run_proxy, args=(advertised_port, link_port, self.bytes_per_second, self.byte_count), daemon=True)
                    proxy.start()
                    cleanups.callback(proxy.kill)
                self.addresses[name], self.urls[name] = f"127.0.0.1:{advertised_port}", f"http://127.0.0.1:{http_port}"
                self.commands[name] = [role, self.cluster_flag, f"--link-address=127.0.0.1:{link_port}", f"--advertise-address={self.addresses[name]}",
                                       f"--{'http' if role == 'gateway' else 'metrics'}-address=127.0.0.1:{http_port}", *flags]

    def start_process(self, name, command):
        with open(self.root / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, env={**os.environ, "HOLDFAST_TOKEN": self.token})

    def start_node(self, name):
        self.start_process(name, [self.options.bin_directory / "holdfast", *self.commands[name], f"--data-directory={self.root / name}"])

    def stop_process(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def run_command(self, *arguments):
        result = subprocess.run([self.options.bin_directory / "holdfast", *arguments, self.cluster_flag, "--json"], capture_output=True, check=True)
        return json.loads(result.stdout.splitlines()[-1])

    def send_request(self, name, path, method="GET", body=None):
        """Return the body of a successful response, or None."""
        request = urllib.request.Request(self.urls[name] + path, body, {"Authorization": "Bearer " + self.token, "Content-Type": "application/json"}, method=method)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120) as response:
                return response.read().decode()
        except (urllib.error.URLError, ConnectionError):
            return None

    def get_json(self, path):
        return json.loads(self.send_request("gateway-0", path) or "{}")

    def sum_metric(self, name, metric):
        return sum(float(line.split()[1]) for line in self.send_request(name, "/metrics").splitlines() if line.startswith(metric))

    def start_all(self):
        coordinators = [name for name in self.commands if name.startswith("coordinator")]
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            init = executor.submit(self.run_command, "init", "--coordinators", ",".join(self.addresses[name] for name in coordinators), "--trial", f"--shards={SHARD_COUNT}", "--timeout=120s")
            wait_until((self.root / "cluster-file.json").exists)
            for name in self.commands:
                if name != "gateway-0":
                    self.start_node(name)
            self.token = init.result()["token"]
        self.start_node("gateway-0")
        wait_until(lambda: self.get_json("/v1/status"))
        invitation = self.run_command("invite")["invitation"]
        for index in range(4):
            self.commands[f"peer-{index}"] = ["peer", f"--invitation={invitation}", f"--time-zone={index * 2 - 11}", f"--isp=isp-{index}", "--updates=false", "--uplink=0B/s"]
            self.start_node(f"peer-{index}")
        wait_until(lambda: self.get_json("/v1/catalog-log").get("state") == "healthy")
        wait_until(lambda: self.send_request("gateway-0", "/v1/buckets/backlog", "PUT") is not None)
        wait_until(lambda: self.send_request("gateway-0", "/v1/buckets/backlog/objects/source", "PUT", b"x") is not None)

    def add_copies(self, count):
        def send_batch(offset):
            changes = [{"action": "copy", "key": os.urandom(500).hex(), "source": "backlog/source"} for _ in range(min(1000, count - offset))]
            wait_until(lambda: self.send_request("gateway-0", "/v1/buckets/backlog/bulk", "POST", json.dumps({"changes": changes}).encode()))
        with concurrent.futures.ThreadPoolExecutor(3) as executor:
            list(executor.map(send_batch, range(0, count, 1000)))

    def count_missing_entries(self, name):
        if name.startswith("coordinator"):
            return max(0, self.sum_metric("coordinator-0", "holdfast_raft_applied_index") - self.sum_metric(name, "holdfast_raft_applied_index"))
        groups = self.get_json("/v1/catalog-log")["groups"]
        return sum(group["applied_index"] if copy["lag_entries"] is None else copy["lag_entries"]
                   for group in groups for copy in group["copies"] if copy["address"] == self.addresses[name])


def measure_catch_up(cluster, name, disk, megabits_per_second):
    cluster.start_all()
    cluster.stop_process(name)
    first_log_bytes = cluster.sum_metric("log-store-0", "holdfast_log_store_bytes")
    cluster.add_copies(cluster.options.backlog_megabytes * 10**6 // BYTES_PER_COPY[disk])
    backlog_bytes = cluster.sum_metric("log-store-0", "holdfast_log_store_bytes") - first_log_bytes
    if disk == "emptied":
        shutil.rmtree(cluster.root / name)
        cluster.run_command("backup", cluster.root / "catalog.backup")
        backlog_bytes = (cluster.root / "catalog.backup").stat().st_size
    cluster.bytes_per_second.value = link_rate = megabits_per_second * 1e6 / 8
    cluster.start_process("load", [cluster.options.bin_directory / "holdfast-lab", "load", "--gateway", cluster.urls["gateway-0"], "--files=1", "--read-rate=0",
                                   f"--upload-rate={UPLOADS_PER_SECOND}", "--name-share=1", "--mean-file-size=100", "--fixed-size", "--duration=1h"])
    first_bytes, first_file_count, start_time = cluster.byte_count.value, cluster.get_json("/v1/status")["file_count"], time.monotonic()
    cluster.start_node(name)
    wait_until(lambda: cluster.send_request(name, "/healthz") is not None, timeout=60 + 4 * backlog_bytes / link_rate)
    seconds, received_bytes, missing_count = time.monotonic() - start_time, cluster.byte_count.value - first_bytes, cluster.count_missing_entries(name)
    first_bytes = cluster.byte_count.value
    time.sleep(STEADY_SECONDS)
    steady_rate = (cluster.byte_count.value - first_bytes) / STEADY_SECONDS
    upload_rate = (cluster.get_json("/v1/status")["file_count"] - first_file_count) / (time.monotonic() - start_time)
    least_seconds = backlog_bytes / (link_rate - steady_rate)
    return (f"backlog {backlog_bytes / 1e6:.0f} MB; {seconds:.1f} s, {seconds / least_seconds:.2f} times the least; "
            f"{received_bytes / 1e6:.0f} MB, {received_bytes / (least_seconds * link_rate):.2f} times the least; then {missing_count:.0f} entries behind; "
            f"steady traffic {steady_rate * 8e-6:.1f} Mbit/s; {upload_rate:.0f} uploads/s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin-directory", type=Path, default=Path("bin"))
    parser.add_argument("--base-port", type=int, default=13400)
    parser.add_argument("--backlog-megabytes", type=int, default=100)
    parser.add_argument("--megabits", type=float, nargs="+", default=[100, 25, 10])
    parser.add_argument("--roles", nargs="+", choices=["coordinator", "log-store"], default=["coordinator", "log-store"])
    parser.add_argument("--disks", nargs="+", choices=list(BYTES_PER_COPY), default=list(BYTES_PER_COPY))
    options = parser.parse_args()
    for megabits_per_second, role, disk in itertools.product(options.megabits, options.roles, options.disks):
        with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as cleanups:
            try:
                result = measure_catch_up(Cluster(options, Path(root), f"{role}-2", cleanups), f"{role}-2", disk, megabits_per_second)
            except TimeoutError as error:
                result = f"failed: {error}"
            print(f"{disk} {role} at {megabits_per_second:g} Mbit/s: {result}", flush=True)


if __name__ == "__main__":
    main()
