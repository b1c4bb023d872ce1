#!/usr/bin/env python3
"""Times changes of many names on a local cluster: the recursive commands, and uploads and deletes through rclone against MinIO.

Needs Linux. The rclone case needs rclone and minio on PATH. Every result is checked by a listing.
"""
import argparse
import contextlib
import json
import os
import socket
import subprocess
import tempfile
import time
from pathlib import Path

FILE_COUNT = 5000


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("a server did not start within 120 s")
        time.sleep(0.1)


@contextlib.contextmanager
def run_server(command, environment=None):
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=environment) as server:
        try:
            yield server
        finally:
            server.terminate()


def read_cpu_seconds(pids):
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(row[11]) + int(row[12]) for row in fields) / os.sysconf("SC_CLK_TCK")


def measure_command(label, name_count, command, pids_by_role):
    before = {role: read_cpu_seconds(pids) for role, pids in pids_by_role.items()}
    start = time.monotonic()
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stdin=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    seconds = time.monotonic() - start
    if status:
        raise RuntimeError(f"{label} ended with wait status {status}")
    cpu_seconds = {role: read_cpu_seconds(pids) - before[role] for role, pids in pids_by_role.items()}
    cpu_seconds["client"] = usage.ru_utime + usage.ru_stime
    costs = ", ".join(f"{role} {value * 1e6 / name_count:.0f}" for role, value in cpu_seconds.items())
    print(f"{label}: {seconds:.2f} s, {name_count / seconds:.0f} names/s, {usage.ru_maxrss // 1024} MiB; CPU us/name: {costs}", flush=True)


def check_line_count(command, expected_count):
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        count = sum(1 for _ in process.stdout)
    if count != expected_count:
        raise RuntimeError(f"{command[:3]} lists {count} names; expected {expected_count}")


def measure_commands(holdfast, files, name_count, pids_by_role):
    subprocess.run([*holdfast, "put", "-q", files, "photos/all/0/"], check=True, stdout=subprocess.DEVNULL)
    for index in range(1, name_count // FILE_COUNT):
        subprocess.run([*holdfast, "cp", "-rq", "photos/all/0/", f"photos/all/{index}/"], check=True, stdout=subprocess.DEVNULL)
    for arguments, expected_count in (
        (["mv", "-rq", "photos/all/", "photos/moved/"], name_count),
        (["rm", "-rq", "photos/moved/"], 0),
        (["undelete", "-rq", "photos/moved/"], name_count),
    ):
        measure_command(f"{arguments[0]} -r", name_count, [*holdfast, *arguments], pids_by_role)
        check_line_count([*holdfast, "ls", "-r", "photos"], expected_count)


def measure_purges(holdfast, cluster_file, files, pids_by_role):
    """Every name has content of its own, so each removal also ends a file."""
    def count_files():
        return json.loads(subprocess.run([*holdfast, "status", "--json"], check=True, capture_output=True).stdout)["file_count"]

    initial_count = count_files()
    for label, retention, flags in (("rm --purge -r", "default", ["--purge"]), ("rm -r without retention", "0s", [])):
        subprocess.run([*holdfast, "put", "-q", files, "purged/all/"], check=True, stdout=subprocess.DEVNULL)
        subprocess.run([*holdfast, "settings", "retention", "--cluster-file", cluster_file, "--bucket", "purged", retention], check=True, stdout=subprocess.DEVNULL)
        measure_command(label, FILE_COUNT, [*holdfast, "rm", "-rq", *flags, "purged/all/"], pids_by_role)
        check_line_count([*holdfast, "ls", "-r", "purged"], 0)
        wait_until(lambda: count_files() == initial_count)


def measure_rclone(system, endpoint, access_key, secret_key, files, pids_by_role):
    rclone = ["rclone", "--config=", "-q", "--s3-provider=Other", f"--s3-endpoint={endpoint}", f"--s3-access-key-id={access_key}", f"--s3-secret-access-key={secret_key}"]
    measure_command(f"rclone copy, {system}", FILE_COUNT, [*rclone, "copy", files, ":s3:small/files"], pids_by_role)
    check_line_count([*rclone, "lsf", "-R", "--files-only", ":s3:small"], FILE_COUNT)
    measure_command(f"rclone delete, {system}", FILE_COUNT, [*rclone, "delete", ":s3:small/files"], pids_by_role)
    check_line_count([*rclone, "lsf", "-R", "--files-only", ":s3:small"], 0)


def measure_minio(directory, files):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    secret_key = os.urandom(16).hex()
    environment = os.environ | {"MINIO_ROOT_USER": "benchmark", "MINIO_ROOT_PASSWORD": secret_key, "MINIO_BROWSER": "off", "MINIO_UPDATE": "off"}
    with run_server(["minio", "server", "--address", f"127.0.0.1:{port}", directory / "minio"], environment) as server:
        wait_until(is_listening)
        measure_rclone("MinIO", f"http://127.0.0.1:{port}", "benchmark", secret_key, files, {"server": [server.pid]})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", default="bin/holdfast")
    parser.add_argument("--directory", help="parent of the temporary data directory")
    parser.add_argument("--cases", default="commands,purges,rclone,minio")
    parser.add_argument("--names", type=int, default=20000, help=f"names of the commands, a multiple of {FILE_COUNT}")
    parser.add_argument("--cluster-flags", default="--coordinators 3 --gateways 2 --shards 16 --peers 12")
    options = parser.parse_args()
    os.environ.pop("AWS_CA_BUNDLE", None)  # rclone 1.60 fails with it, even without TLS.
    with tempfile.TemporaryDirectory(dir=options.directory) as temporary:
        directory = Path(temporary)
        files, manifest_path = directory / "files", directory / "cluster/cluster.json"
        for index in range(FILE_COUNT):
            path = files / f"album-{index // 100:02}/photo-{index:04}.jpg"
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(os.urandom(16 << 10))
        with run_server([options.executable, "cluster", "up", "--base-port=0", "--directory", manifest_path.parent, *options.cluster_flags.split()]):
            wait_until(manifest_path.exists)
            manifest = json.loads(manifest_path.read_text())
            pids_by_role = {role: [node["pid"] for node in manifest["nodes"] if node["role"] == role] for role in ("gateway", "coordinator", "peer")}
            if "rclone" in options.cases:
                s3 = manifest["s3"]
                measure_rclone("Holdfast", s3["endpoints"][0], s3["access_key"], s3["secret_key"], files, pids_by_role)
            holdfast = ["env", f"HOLDFAST_CLUSTER={manifest_path}", options.executable]
            if "purges" in options.cases:
                measure_purges(holdfast, manifest["cluster_file"], files, pids_by_role)
            if "commands" in options.cases:
                measure_commands(holdfast, files, options.names, pids_by_role)
        if "minio" in options.cases:
            measure_minio(directory, files)


if __name__ == "__main__":
    main()
