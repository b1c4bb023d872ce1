#!/usr/bin/env python3
"""Run the scripts of the known issues that need a cluster under load, as expected failures.

A script exits with 1 on its fault, 0 when the product is right, and 2 if its set-up fails. All of these faults depend on
timing, so 0 is reported and accepted. This program fails if a script ends in any other way than with 0 or its own symptom.
"""
import argparse
import concurrent.futures
import functools
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time

DIRECTORY = pathlib.Path(__file__).resolve().parent
PORTS_PER_SCRIPT = 200
SCRIPT_TIMEOUT_SECONDS = 900
# Other load on the machine can prevent a script's set-up, which says nothing about the product.
MAX_SETUP_ATTEMPTS = 3
SETUP_FAILURE_EXIT_CODE = 2

# Each prerequisite is a shell command that succeeds if the machine has it. It runs in an empty directory.
# The symptom is a regular expression for the script's output. The slowest scripts come first.
SYMPTOM_AND_PREREQUISITE_BY_SCRIPT = {
    "restarted_gateways_serve_nothing": (r"served: False", "true"),
    "refused_named_upload_is_served": (r"and [1-9][0-9]* of those 404 afterwards", "true"),
}


def has_prerequisite(command):
    with tempfile.TemporaryDirectory() as directory:
        return subprocess.run(command, shell=True, cwd=directory, capture_output=True).returncode == 0


def run_script(name, base_port):
    """Return the script's exit code and output. A timeout ends it as a failed set-up."""
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        process = subprocess.Popen([sys.executable, "-B", DIRECTORY / f"{name}.py"], stdin=subprocess.DEVNULL, stdout=output, stderr=output,
                                   env={**os.environ, "BASE_PORT": str(base_port)})
        try:
            exit_code = process.wait(SCRIPT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.terminate()
            process.wait()
            exit_code = SETUP_FAILURE_EXIT_CODE
        output.seek(0)
        return exit_code, output.read()


def check_script(first_port, name):
    """Print the script's outcome, and return whether it is acceptable."""
    symptom, prerequisite = SYMPTOM_AND_PREREQUISITE_BY_SCRIPT[name]
    if not has_prerequisite(prerequisite):
        print(f"{name}: skipped, because this command fails: {prerequisite}", flush=True)
        return True
    base_port = first_port + list(SYMPTOM_AND_PREREQUISITE_BY_SCRIPT).index(name) * PORTS_PER_SCRIPT
    for _ in range(MAX_SETUP_ATTEMPTS):
        start_time = time.monotonic()
        exit_code, output = run_script(name, base_port)
        label = f"{name} ({time.monotonic() - start_time:.0f} s)"
        if exit_code == 0:
            print(f"{label}: the fault did not show; if it is fixed, replace the script by an ordinary test", flush=True)
            return True
        if exit_code == 1 and (match := re.search(f".*{symptom}.*", output)):
            print(f"{label}: expected failure: {match[0]}", flush=True)
            return True
        print(f"{label}: exit code {exit_code} without the symptom {symptom!r}:\n{output}", flush=True)
        if exit_code != SETUP_FAILURE_EXIT_CODE:
            break
    return False


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="scripts without .py (default: all)")
    parser.add_argument("--base-port", type=int, default=6200, help=f"each script uses {PORTS_PER_SCRIPT} ports from here on")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 8), help="scripts that run at once")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - SYMPTOM_AND_PREREQUISITE_BY_SCRIPT.keys():
        parser.error(f"unknown scripts: {sorted(unknown_names)}")
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(functools.partial(check_script, arguments.base_port), arguments.names or SYMPTOM_AND_PREREQUISITE_BY_SCRIPT))
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
