#!/usr/bin/env python3
"""Measure large downloads, repeated uploads and video players on a local cluster with limited uplinks.

Each scenario starts its own cluster under TMPDIR, so several can run at once. Every client has its default settings.
The output is one JSON object for each measurement. The exit code is 1 if any has "is_passed": false.
"""

import argparse
import contextlib
import filecmp
import functools
import http.server
import json
import os
import queue
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

MAX_FETCHED_RATIO = 1.2
CLIENT_TIMEOUT_SECONDS = 300
VIDEO_BYTES_PER_SECOND = 500_000
# A player plays this long from the start, from the middle, and up to the end.
PLAY_SECONDS = 8
BOTO3 = "import boto3, shutil; client = boto3.client('s3'); "
DOWNLOAD_COMMANDS = {
    "aws-get-object": ["aws", "s3api", "get-object", "--bucket=media", "--key=file", "output"],
    "aws-cp": ["aws", "s3", "cp", "s3://media/file", "output"],
    "boto3-get-object": [sys.executable, "-c", BOTO3 + "shutil.copyfileobj(client.get_object(Bucket='media', Key='file')['Body'], open('output', 'wb', 0))"],
    "boto3-download-file": [sys.executable, "-c", BOTO3 + "client.download_file('media', 'file', 'output')"],
    "rclone": ["rclone", "copyto", "holdfast:media/file", "output"],
}


def wait_until(is_ready, description):
    deadline = time.monotonic() + 60
    while not is_ready():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited 60 s for {description}")
        time.sleep(0.01)


class Cluster:
    """A running local cluster, and the environment that points every client at it."""

    def __init__(self, binary, directory):
        self.binary, self.directory = binary, directory
        self.manifest = json.loads((directory / "cluster/cluster.json").read_text())
        s3 = self.manifest["s3"]
        self.environment = {
            "PATH": os.environ["PATH"], "HOME": str(directory), "HOLDFAST_CLUSTER": str(directory / "cluster"),
            "AWS_ACCESS_KEY_ID": s3["access_key"], "AWS_SECRET_ACCESS_KEY": s3["secret_key"], "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_ENDPOINT_URL": s3["endpoints"][0], "AWS_EC2_METADATA_DISABLED": "true",
        }
        remote = {"TYPE": "s3", "PROVIDER": "Other", "ENDPOINT": s3["endpoints"][0], "ACCESS_KEY_ID": s3["access_key"], "SECRET_ACCESS_KEY": s3["secret_key"]}
        self.environment |= {"RCLONE_CONFIG_HOLDFAST_" + name: value for name, value in remote.items()}

    def run_command(self, *command):
        return subprocess.run(
            command, env=self.environment, cwd=self.directory, timeout=CLIENT_TIMEOUT_SECONDS, check=True, stdout=subprocess.PIPE, text=True
        ).stdout

    def time_command(self, *command):
        started_at = time.monotonic()
        self.run_command(*command)
        return round(time.monotonic() - started_at, 2)

    def write_random_file(self, name, size):
        with open(self.directory / name, "wb") as file:
            for offset in range(0, size, 1 << 20):
                file.write(os.urandom(min(size - offset, 1 << 20)))

    def set_uplinks(self, rate):
        wait_until(lambda: self.get_metric("background_uploads") == 0, "the last copies")
        for node in self.manifest["nodes"]:
            if node["role"] == "peer":
                self.run_command(self.binary, "peer", "set", "--data-directory", node["data_directory"], "--uplink", rate)
        time.sleep(3)  # The gateways learn the rate from the next heartbeats.

    def get_metric(self, name):
        total = 0
        for gateway in self.manifest["gateways"]:
            request = urllib.request.Request(gateway + "/metrics", headers={"Authorization": "Bearer " + self.manifest["token"]})
            with urllib.request.urlopen(request) as response:
                total += float(re.search(rf"^holdfast_gateway_{name} (\S+)", response.read().decode(), re.MULTILINE)[1])
        return total


@contextlib.contextmanager
def start_process(command, **options):
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **options) as process:
        try:
            yield
        finally:
            process.terminate()


@contextlib.contextmanager
def start_cluster(binary, cluster_flags):
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as name:
        command = [binary, "cluster", "up", "--directory=cluster", "--base-port=0", "--peers=4", "--target=4", "--public-read", *cluster_flags]
        with start_process(command, cwd=name):
            wait_until(Path(name, "cluster/cluster.json").exists, " ".join(command))
            yield Cluster(binary, Path(name))


def measure_download(cluster, arguments):
    cluster.write_random_file("file", arguments.file_bytes)
    cluster.run_command(cluster.binary, "put", "file", "media/file")
    cluster.set_uplinks("10Mbit/s")
    seconds = cluster.time_command(*DOWNLOAD_COMMANDS[arguments.scenario])
    ratio = cluster.get_metric("peer_fetched_bytes_total") / arguments.file_bytes
    is_equal = filecmp.cmp(cluster.directory / "file", cluster.directory / "output", shallow=False)
    yield {"seconds": seconds, "fetched_ratio": round(ratio, 3), "is_equal": is_equal, "is_passed": is_equal and ratio <= MAX_FETCHED_RATIO}


def measure_second_key(cluster, _):
    size = 50_000_000
    cluster.set_uplinks("5Mbit/s")
    commands = {
        "aws-put-object": ["aws", "s3api", "put-object", "--bucket=media", "--body=file", "--key={}"],
        "aws-cp": ["aws", "s3", "cp", "file", "s3://media/{}"],
        "rclone": ["rclone", "copyto", "--quiet", "file", "holdfast:media/{}"],
        "holdfast": [cluster.binary, "put", "file", "media/{}"],
    }
    cluster.run_command("aws", "s3", "mb", "s3://media")

    def count_read_bytes():
        return cluster.get_metric("peer_fetched_bytes_total") + cluster.get_metric("copied_bytes_total")

    for client, command in commands.items():
        cluster.write_random_file("file", size)
        initial_bytes = count_read_bytes()
        seconds = [cluster.time_command(*command[:-1], command[-1].format(f"{client}-{index}")) for index in range(2)]
        read_bytes = count_read_bytes() - initial_bytes
        yield {"client": client, "first_seconds": seconds[0], "second_seconds": seconds[1], "read_bytes": read_bytes, "is_passed": read_bytes < size / 10}


def play_with_mpv(cluster, url, positions, player_flags):
    """Return the seconds until playback at each of positions, the number of stalls and the last position."""
    control, inherited = socket.socketpair()
    control.settimeout(60)
    command = ["mpv", "--no-config", "--ytdl=no", "--vo=null", "--ao=null", "--idle", f"--input-ipc-client=fd://{inherited.fileno()}", *player_flags]
    with control, inherited, start_process(command, pass_fds=[inherited.fileno()], env=cluster.environment):

        def send_command(*words):
            control.sendall(json.dumps({"command": words}).encode() + b"\n")

        send_command("observe_property", 1, "time-pos")
        send_command("observe_property", 2, "paused-for-cache")
        events = map(json.loads, control.makefile())
        next(events)
        send_command("loadfile", url)
        requested_at, wait_seconds, stall_count, position = time.monotonic(), [], 0, 0
        for event in events:
            if event.get("event") == "end-file":
                break
            if event.get("event") == "playback-restart" and requested_at:
                wait_seconds.append(time.monotonic() - requested_at)
                requested_at = None
            elif event.get("name") == "paused-for-cache":
                stall_count += bool(event.get("data"))
            elif event.get("name") == "time-pos" and not requested_at:
                position = event.get("data", position)
                if len(wait_seconds) < len(positions) and position > positions[len(wait_seconds) - 1] + PLAY_SECONDS:
                    send_command("seek", positions[len(wait_seconds)], "absolute+keyframes")
                    requested_at = time.monotonic()
        return wait_seconds, stall_count, position


PLAYER_PAGE = """<video muted autoplay></video><script>
const [url, positions, playSeconds] = %s, video = document.querySelector("video"), waitSeconds = [];
let requestedAt = performance.now(), stallCount = 0;
video.onplaying = () => { if (requestedAt) waitSeconds.push((performance.now() - requestedAt) / 1000); requestedAt = 0 };
video.onwaiting = () => { stallCount += !requestedAt };
video.ontimeupdate = () => {
  if (requestedAt || waitSeconds.length == positions.length || video.currentTime < positions[waitSeconds.length - 1] + playSeconds) return;
  requestedAt = performance.now();
  video.currentTime = positions[waitSeconds.length];
};
video.onended = video.onerror = () => fetch("/", {method: "POST", body: JSON.stringify([waitSeconds, stallCount, video.currentTime])});
video.src = url;
</script>"""


def prepare_chromium(profile_directory):
    return [
        "chromium", "--headless", "--no-sandbox", "--disable-background-networking", "--user-data-dir=" + profile_directory,
        "--host-resolver-rules=MAP holdfast.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ]


def prepare_firefox(profile_directory):
    Path(profile_directory, "user.js").write_text('user_pref("network.dns.forceResolve", "127.0.0.1");\n')
    return ["firefox-esr", "--headless", "--profile", profile_directory]


BROWSERS = {"chromium": prepare_chromium, "firefox": prepare_firefox}


def play_with_browser(browser, cluster, url, positions, player_flags):
    """Like play_with_mpv. A host name other than localhost makes a browser omit Sec-Fetch-Dest, as over any plain HTTP."""
    results = queue.Queue()

    class PageHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            page = PLAYER_PAGE % json.dumps([url, positions, PLAY_SECONDS])
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: text/html\r\n\r\n" + page.encode())

        def do_POST(self):
            results.put(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), PageHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        command = [*BROWSERS[browser](tempfile.mkdtemp(dir=cluster.directory)), *player_flags, f"http://127.0.0.1:{server.server_port}"]
        try:
            with start_process(command, env=cluster.environment):
                return results.get(timeout=90)
        finally:
            server.shutdown()


def measure_player(cluster, arguments):
    duration = arguments.file_bytes // VIDEO_BYTES_PER_SECOND // 4 * 4
    cluster.run_command(*"""ffmpeg -v error -f lavfi -i testsrc2=duration=4:size=640x360:rate=25,noise=alls=20:allf=t
        -c:v libx264 -preset ultrafast -g 50 -b:v 4M -maxrate 4M -bufsize 500k -x264-params filler=1 clip.mp4""".split())
    cluster.run_command(*f"ffmpeg -v error -stream_loop -1 -i clip.mp4 -t {duration} -c copy video.mp4".split())
    play_video = play_with_mpv if arguments.scenario == "mpv" else functools.partial(play_with_browser, arguments.scenario)
    cluster.run_command(cluster.binary, "put", "video.mp4", "media/video.mp4")
    # An empty "free" box makes a second file, so that both routes start with a cold cache.
    with open(cluster.directory / "video.mp4", "ab") as file:
        file.write(b"\0\0\0\x08free")
    sha256 = json.loads(cluster.run_command(cluster.binary, "put", "--json", "video.mp4").splitlines()[-1])["sha256"]
    cluster.set_uplinks("10Mbit/s")
    gateway, endpoint = (url.replace("127.0.0.1", "holdfast.test") if arguments.scenario in BROWSERS else url
                         for url in (cluster.manifest["gateways"][0], cluster.manifest["s3"]["endpoints"][0]))
    urls = {
        "link": cluster.run_command(cluster.binary, "link", "--player", "--s3-endpoint", endpoint, "media/video.mp4").split()[0],
        "hash": f"{gateway}/v1/files/{sha256}?player=true",
    }
    for route, url in urls.items():
        initial_bytes, positions = cluster.get_metric("peer_fetched_bytes_total"), [0, duration // 2, duration - PLAY_SECONDS]
        wait_seconds, stall_count, position = play_video(cluster, url, positions, arguments.player_flag)
        yield {
            "route": route, "start_and_seek_seconds": [round(seconds, 2) for seconds in wait_seconds], "stall_count": stall_count,
            "last_position": position, "duration": duration, "fetched_bytes": cluster.get_metric("peer_fetched_bytes_total") - initial_bytes,
            "is_passed": len(wait_seconds) == len(positions) and stall_count == 0 and position > duration - 1,
        }


def main():
    scenarios = dict.fromkeys(DOWNLOAD_COMMANDS, measure_download) | {"second-key": measure_second_key} | dict.fromkeys(["mpv", *BROWSERS], measure_player)
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to `holdfast cluster up`.", allow_abbrev=False)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--binary", default="bin/holdfast", type=os.path.abspath)
    parser.add_argument("--file-bytes", default=500_000_000, type=int, help="size of the downloaded file or the video")
    parser.add_argument("--player-flag", default=[], action="append", help="an argument for the player; may be repeated")
    arguments, cluster_flags = parser.parse_known_args()
    is_passed = True
    with start_cluster(arguments.binary, cluster_flags) as cluster:
        for result in scenarios[arguments.scenario](cluster, arguments):
            print(json.dumps({"scenario": arguments.scenario, "flags": cluster_flags + arguments.player_flag} | result), flush=True)
            is_passed &= result["is_passed"]
    return int(not is_passed)


if __name__ == "__main__":
    sys.exit(main())
