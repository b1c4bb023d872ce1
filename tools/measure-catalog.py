#!/usr/bin/env python3
"""Times commands on a cluster of real processes that has a generated catalog with names (Linux).

Each step prints one JSON line: its time, the command's peak memory, and the servers' CPU time and peak memory.
"""

import argparse
import contextlib
import glob
import hashlib
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time

PEER_COUNT = 12
# A volume then has as many of the uploaded files as one of the archive has.
VOLUME_BYTES = 40_000


def read_usage(pid):
    """Returns a process's CPU seconds and its anonymous memory in MiB."""
    try:
        with open(f"/proc/{pid}/stat") as stat, open(f"/proc/{pid}/status") as status:
            fields = stat.read().rsplit(")", 1)[1].split()
            memory = [int(line.split()[1]) // 1024 for line in status if line.startswith("RssAnon")]
    except (FileNotFoundError, ProcessLookupError):
        return 0, 0
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), sum(memory)


def measure_directory(path):
    return int(subprocess.run(["du", "-sb", path], capture_output=True, text=True).stdout.split()[0])


class Cluster:
    def __init__(self, options):
        self.options, self.directory, self.processes = options, options.directory, {}
        self.cluster_flag = f"--cluster-file={self.directory}/cluster-file.json"
        self.size_flags = [f"--records={options.records}", f"--volumes={options.volumes or max(options.records // 200, options.shards)}"]
        self.coordinators = [f"127.0.0.1:{options.base_port + index}" for index in range(options.coordinators)]
        self.gateway_urls = [f"http://127.0.0.1:{options.base_port + 20 + index}" for index in range(options.gateways)]
        self.environment = dict(os.environ, HOLDFAST_GATEWAY=self.gateway_urls[0], TMPDIR=self.directory)

    def run_command(self, *arguments, check=True):
        return subprocess.run([self.options.executable, *arguments], capture_output=True, text=True, check=check, env=self.environment)

    def get_data_directory(self, name):
        if name.startswith("gateway") and self.options.gateway_directory:
            return f"{self.options.gateway_directory}/{self.options.base_port}-{name}"
        return f"{self.directory}/{name}"

    def start_process(self, name, *arguments):
        with open(f"{self.directory}/{name}.log", "a") as log:
            command = [self.options.executable, *arguments, f"--data-directory={self.get_data_directory(name)}"]
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def stop_processes(self, role, removes_data=False):
        for name in [name for name in self.processes if name.startswith(role)]:
            process = self.processes.pop(name)
            process.kill()
            process.wait()
            if removes_data:
                shutil.rmtree(self.get_data_directory(name), ignore_errors=True)

    def start_coordinators(self):
        for index, address in enumerate(self.coordinators):
            if f"coordinator-{index}" in self.processes:
                continue
            self.start_process(f"coordinator-{index}", "coordinator", self.cluster_flag, f"--link-address={address}",
                               f"--debug-address=127.0.0.1:{self.options.base_port + 40 + index}", *self.options.coordinator_flag)

    def start_gateways(self):
        for index, url in enumerate(self.gateway_urls):
            self.start_process(f"gateway-{index}", "gateway", self.cluster_flag, f"--link-address=127.0.0.1:{self.options.base_port + 10 + index}",
                               f"--http-address={url.removeprefix('http://')}", "--disk-cache-bytes=0",
                               f"--debug-address=127.0.0.1:{self.options.base_port + 50 + index}", *self.options.gateway_flag)

    def wait_for_log_stores(self):
        while json.loads(self.run_command("log-stores", "list", self.cluster_flag, "--json", check=False).stdout or "{}").get("state") != "healthy":
            time.sleep(0.5)

    def fill_catalog(self):
        os.makedirs(self.directory)
        self.run_command("init", self.cluster_flag, "--coordinators", ",".join(self.coordinators), "--timeout=1s", check=False)
        start = time.monotonic()
        fills = [subprocess.Popen([self.options.lab_executable, "catalog", "fill", self.cluster_flag, *self.size_flags, "--names", "--json",
                                   f"--max-volume-bytes={VOLUME_BYTES}",
                                   f"--shards={self.options.shards}", f"--data-directory={self.directory}/coordinator-{index}",
                                   f"--advertise-address={address}", f"--upload-end={time.strftime('%Y-%m-%d', time.gmtime())}"],
                                  stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) for index, address in enumerate(self.coordinators)]
        self.environment["HOLDFAST_TOKEN"] = [json.loads(fill.communicate()[0])["token"] for fill in fills][0]
        print_result(step="fill", seconds=round(time.monotonic() - start, 1), replica_bytes=measure_directory(f"{self.directory}/coordinator-0"))

    def start_cluster(self):
        start = time.monotonic()
        self.start_coordinators()
        self.start_gateways()
        self.run_command("log-stores", "refill", self.cluster_flag, "--confirm-current", "--wait=30m")
        self.wait_for_log_stores()
        invitation = json.loads(self.run_command("invite", self.cluster_flag, "--json").stdout)["invitation"]
        for index in range(PEER_COUNT):
            self.start_process(f"peer-{index}", "peer", f"--invitation={invitation}", f"--time-zone={index * 2 - 11}", f"--isp=isp-{index}", "--updates=false")
        while json.loads(self.run_command("status", "--json", check=False).stdout or "{}").get("peers_online") != PEER_COUNT:
            time.sleep(0.5)
        print_result(step="start", seconds=round(time.monotonic() - start, 1), store_bytes=measure_directory(self.get_data_directory("gateway-0")))
        self.wait_until_idle()

    def wait_until_idle(self):
        """Waits until the files are on disk, and the servers have loaded their indexes."""
        os.sync()
        previous = float("-inf")
        while (seconds := sum(read_usage(process.pid)[0] for process in self.processes.values())) - previous > 1:
            previous = seconds
            time.sleep(2)

    def measure_command(self, step, *arguments, executable=None):
        """Runs a command, and returns the last line of its output."""
        servers = {name: process.pid for name, process in self.processes.items() if not name.startswith("peer")}
        first_usage = {name: read_usage(pid) for name, pid in servers.items()}
        peak_memory, start = {name: usage[1] for name, usage in first_usage.items()}, time.monotonic()
        with open(f"{self.directory}/{step}.log", "w") as log:
            command = [executable or self.options.executable, *arguments, *([] if executable == "curl" else ["--json"])]
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, env=self.environment)
        has_ended, command_memory = threading.Event(), [0]

        def sample_memory():
            while not has_ended.wait(0.05):
                command_memory.append(read_usage(process.pid)[1])
                for name, pid in servers.items():
                    peak_memory[name] = max(peak_memory[name], read_usage(pid)[1])

        sampler = threading.Thread(target=sample_memory)
        sampler.start()
        line_count, tail = 0, b""
        while chunk := process.stdout.read1(1 << 20):
            line_count, tail = line_count + chunk.count(b"\n"), (tail + chunk)[-(1 << 20):]
        _, status, usage = os.wait4(process.pid, 0)
        result = dict(step=step, seconds=round(time.monotonic() - start, 2), exit=os.waitstatus_to_exitcode(status), lines=line_count)
        has_ended.set()
        sampler.join()
        result.update(cpu_s=round(usage.ru_utime + usage.ru_stime, 1), mib=max(command_memory))
        for role in ("coordinator", "gateway"):
            names = [name for name in servers if name.startswith(role)]
            result[f"{role}_cpu_s"] = round(sum(max(read_usage(servers[name])[0] - first_usage[name][0], 0) for name in names), 1)
            result[f"{role}_mib"] = [max((first_usage[name][1] for name in names), default=0), max((peak_memory[name] for name in names), default=0)]
        print_result(**result)
        return (tail.splitlines() or [b"{}"])[-1]


def print_result(**fields):
    print(json.dumps(fields, separators=(",", ":")), flush=True)


def compute_hash(number):
    return hashlib.sha256(struct.pack(">I", number)).hexdigest()


def run_fsck(cluster):
    cluster.measure_command("fsck", "fsck", cluster.cluster_flag)
    report = json.loads(cluster.measure_command("fsck-names", "fsck", cluster.cluster_flag, "--names"))
    # The generated holders are offline, so the exit code is 9.
    assert report["file_count"] >= cluster.options.records - cluster.options.shards and report["dangling_names"] == report["unreferenced_names"] == 0, "fsck found a problem of names"


def run_queries(cluster):
    cluster.measure_command("status", "status")
    cluster.measure_command("du", "du", "archive")
    cluster.measure_command("du-prefix", "du", "archive/donor-00001/")
    cluster.measure_command("ls", "ls", "archive/")
    cluster.measure_command("ls-recursive", "ls", "-r", "archive/donor-00001/")
    cluster.measure_command("find-name", "find", "--name", "*_0000012345.jpeg")
    cluster.measure_command("find-hash", "find", "--sha256", compute_hash(7))
    # Every file is at risk, because the generated holders are offline.
    for page in ("overview", "risks"):
        cluster.measure_command(f"dashboard-{page}", "--fail", "--noproxy", "*", "--header", f"Authorization: Bearer {cluster.environment['HOLDFAST_TOKEN']}",
                                f"{cluster.gateway_urls[0]}/dashboard/api/{page}", executable="curl")


def run_takedown(cluster):
    """Removes a generated file, whose later lookups count as wrong answers."""
    cluster.measure_command("takedown", "takedown", compute_hash(8), "--reason=test")


def run_changes(cluster):
    cluster.measure_command("changes", "changes", "archive", "--cursor-file", f"{cluster.directory}/cursor")


def run_backup(cluster):
    cluster.measure_command("backup", "backup", cluster.cluster_flag, f"{cluster.directory}/backup")
    print_result(backup_bytes=os.path.getsize(f"{cluster.directory}/backup"))


def run_restore(cluster):
    cluster.stop_processes("coordinator", removes_data=True)
    cluster.start_coordinators()
    cluster.measure_command("restore", "restore", cluster.cluster_flag, f"--log-stores=127.0.0.1:{cluster.options.base_port + 10}")


def run_restore_from_backup(cluster):
    cluster.stop_processes("coordinator", removes_data=True)
    cluster.stop_processes("gateway", removes_data=True)
    cluster.start_coordinators()
    cluster.start_gateways()
    cluster.measure_command("restore-backup", "restore", cluster.cluster_flag, "--accept-loss", f"{cluster.directory}/backup")


def run_restore_from_store(cluster):
    cluster.stop_processes("coordinator", removes_data=True)
    cluster.start_coordinators()
    cluster.measure_command("restore-store", "restore", cluster.cluster_flag, "--accept-loss", f"--log-stores=127.0.0.1:{cluster.options.base_port + 10}")


def run_recover(cluster):
    cluster.wait_for_log_stores()
    report = json.loads(cluster.measure_command("recover", "recover", cluster.cluster_flag))
    print_result(**{field: report.get(field) for field in ("volumes", "recovered_files", "dangling_names", "message")})


def measure_load(cluster, step, *flags):
    report = json.loads(cluster.measure_command(step, "catalog", "measure", cluster.cluster_flag, *cluster.size_flags, f"--gateway={','.join(cluster.gateway_urls)}",
                                                *flags, executable=cluster.options.lab_executable))
    for kind, result in report.items():
        if result["count"] or result["errors"]:
            print_result(kind=kind, **{field: round(result[field]) for field in ("per_s", "p99_ms", "max_ms", "max_gap_ms", "errors", "wrong_answers")})


def run_uploads(cluster):
    measure_load(cluster, "uploads", "--lookup-clients=0", "--upload-clients=256", f"--duration={cluster.options.seconds}s")


def compare_uploads(cluster):
    """Alternates between a second cluster, which is empty at first, and this one."""
    options = cluster.options
    empty = Cluster(argparse.Namespace(**dict(vars(options), records=1000, volumes=0, base_port=options.base_port + 100, directory=f"{options.directory}/empty")))
    try:
        empty.fill_catalog()
        empty.start_cluster()
        for _ in range(3):
            for measured, step in ((empty, "uploads-empty"), (cluster, "uploads-full")):
                measure_load(measured, step, "--lookup-clients=0", "--upload-clients=256", f"--duration={options.seconds}s")
    finally:
        empty.stop_processes("", removes_data=True)
        shutil.rmtree(empty.directory)


def run_lookups(cluster):
    measure_load(cluster, "lookups", "--batch-size=16", "--lookup-clients=64", "--duration=10s")


def run_failover(cluster):
    """Kills, and later pauses, the leader of shard 0 during uploads."""
    for fault in (signal.SIGKILL, signal.SIGSTOP):
        leader = json.loads(cluster.run_command("log-stores", "list", cluster.cluster_flag, "--json").stdout)["groups"][1]["leader"]
        name = f"coordinator-{cluster.coordinators.index(leader)}"
        threading.Timer(3, cluster.processes[name].send_signal, [fault]).start()
        measure_load(cluster, f"failover-{fault.name}", "--lookup-clients=0", "--upload-clients=16", "--duration=8s")
        cluster.stop_processes(name)
        cluster.start_coordinators()
        # The leadership returns to its preferred coordinator meanwhile.
        time.sleep(10)
        cluster.wait_until_idle()


def evict_pages(cluster):
    """Removes the servers' files from the page cache."""
    os.sync()
    for pattern in ("coordinator-*/groups/*/*.sst", "gateway-*/log-store-*/snapshots/*", "backup"):
        for path in glob.glob(f"{cluster.directory}/{pattern}"):
            with contextlib.suppress(FileNotFoundError), open(path) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def hold_cluster(cluster):
    print_result(token=cluster.environment["HOLDFAST_TOKEN"], gateway=cluster.gateway_urls[0], cluster=cluster.cluster_flag, pid=os.getpid())
    signal.pause()


STEPS = {
    "fsck": run_fsck, "queries": run_queries, "changes": run_changes, "takedown": run_takedown,
    "backup": run_backup, "restore": run_restore, "restore-backup": run_restore_from_backup,
    "restore-store": run_restore_from_store, "recover": run_recover, "uploads": run_uploads, "compare": compare_uploads, "lookups": run_lookups, "failover": run_failover,
    "evict": evict_pages, "hold": hold_cluster,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", required=True, help="new directory, which is removed at the end")
    parser.add_argument("--gateway-directory", help="directory for the gateways' data, if that is to be on another disk")
    parser.add_argument("--executable", default="bin/holdfast")
    parser.add_argument("--lab-executable", default="bin/holdfast-lab")
    for name, default in dict(records=2_000_000, volumes=0, shards=16, coordinators=3, gateways=3, seconds=30, base_port=7500).items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument("--coordinator-flag", action="append", default=[])
    parser.add_argument("--gateway-flag", action="append", default=[])
    parser.add_argument("steps", nargs="+", choices=STEPS)
    cluster = Cluster(parser.parse_args())
    if os.path.exists(cluster.directory):
        sys.exit(f"--directory {cluster.directory} exists; expected a new one")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        cluster.fill_catalog()
        cluster.start_cluster()
        for step in cluster.options.steps:
            STEPS[step](cluster)
    except subprocess.CalledProcessError as error:
        sys.exit(f"{error}\n{error.stderr}")
    finally:
        cluster.stop_processes("", removes_data=True)
        shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
