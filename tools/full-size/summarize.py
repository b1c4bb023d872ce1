#!/usr/bin/env python3
"""Print each phase's reads, what they waited for, and each role's use of its hardware.

Usage: summarize.py LAB_PROGRAM DIRECTORY PHASE...
DIRECTORY has one subdirectory for each machine, with the contents of its OUTPUT_DIRECTORY.
"""
import collections
import gzip
import json
import pathlib
import re
import statistics
import subprocess
import sys

REPORT_KEYS = ("reads misses miss_causes reads_per_s p50_ms p99_ms cache_hit_rate schedule_lag_p99_ms uploads upload_refusal_causes "
               "upload_p50_ms upload_p99_ms deletes deletes_unconfirmed repair_bytes violations").split()
COUNTER_PATTERN = re.compile(r"holdfast_gateway_(\w*lookups|\w*lapses|hedges|peer_fetches|admission_\w+|read_failures|data_link_dials)_total")
# A read waits for the package or function of these that is innermost in its handler's stack.
WAIT_CAUSES = {"/admission.": "admission", "/names.": "name lookup", "/locate.": "file lookup", "askOwner": "owner gateway",
               "/read.": "holders", "/httpserver.": "client", "/httpapi.": "other"}
CPU_STATES = "user kernel disk steal idle".split()


def read_json_lines(path, start_time, end_time):
    if not path.exists():
        return []
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as lines:
        records = [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}\n")]
    return [record for record in records if start_time <= record["time"] <= end_time]


def format_distribution(values):
    """Return the median, the 90th percentile and the maximum."""
    values = sorted(values)
    return f"{statistics.median(values):.1f}/{values[int(0.9 * (len(values) - 1) + 0.5)]:.1f}/{values[-1]:.1f}"


def print_hardware_use(machines, start_time, end_time, reads_per_second):
    rows_by_role = collections.defaultdict(list)
    for machine in machines:
        samples = read_json_lines(machine / "samples", start_time, end_time)
        if len(samples) < 2:
            continue
        change = {key: samples[-1][key] - samples[0][key] for key in samples[0].keys() & samples[-1].keys()}
        tick_count = sum(change[state] for state in CPU_STATES)
        row = {state + "%": 100 * change[state] / tick_count for state in CPU_STATES}
        row.update({"sent_MB/s": change["sent"] / change["time"] / 1e6, "process_cores": max(change.get("process", 0), 0) / change["time"] / 100,
                    "resident_MiB": samples[-1].get("resident_pages", 0) / 256})
        rows_by_role[(machine / "role").read_text()].append(row)
    for role, rows in sorted(rows_by_role.items()):
        print(f"  {role:12}", *(f"{key}={format_distribution(row[key] for row in rows)}" for key in rows[0]))
        if reads_per_second and role in ("gateway", "coordinator"):
            print(f"  {'':12} process_us_per_read={1e6 * sum(row['process_cores'] for row in rows) / reads_per_second:.0f}")


def print_counter_rates(machines, start_time, end_time):
    rates = collections.Counter()
    for machine in machines:
        samples = read_json_lines(machine / "metrics.gz", start_time, end_time)
        for sign, sample in ((-1, samples[0]), (1, samples[-1])) if len(samples) > 1 else ():
            for line in filter(COUNTER_PATTERN.match, sample["text"].splitlines()):
                name, value = line.removeprefix("holdfast_gateway_").rsplit(" ", 1)
                rates[name] += sign * float(value) / (samples[-1]["time"] - samples[0]["time"])
    print("  gateways' events/s:", *(f"{name}={rate:.1f}" for name, rate in sorted(rates.items()) if rate > 0))


def print_waiting_reads(machines, start_time, end_time):
    """By Little's law, each cause's share of the waiting reads is its share of their time."""
    samples = [sample for machine in machines if (machine / "role").read_text() == "gateway"
               for sample in read_json_lines(machine / "stacks.gz", start_time, end_time)]
    counts = collections.Counter()
    for stack in (stack for sample in samples for stack in sample["text"].split("\n\n")):
        if re.search(r"httpapi\.\(\*Handler\)\.serve\w*Read", stack):
            cause = next(cause for frame in stack.splitlines() for text, cause in WAIT_CAUSES.items() if text in frame)
            counts[cause] += int(re.search(r"^(\d+) @", stack, re.MULTILINE)[1]) / len(samples)
    print(f"  reads waiting at one gateway, mean of {len(samples)} samples:", *(f"{cause}={count:.0f}" for cause, count in counts.most_common()))


def main():
    lab_program, directory, *phases = sys.argv[1:]
    machines = sorted(path.parent for path in pathlib.Path(directory).glob("*/role"))
    for phase in phases:
        generators = [machine for machine in machines if (machine / f"{phase}.json").exists()]
        output = subprocess.run([lab_program, "merge", "--json", *(machine / f"{phase}.json" for machine in generators)], capture_output=True, text=True).stdout
        report = json.loads(output.splitlines()[-1])["load"]
        start_times, end_times = ([float((machine / f"{phase}.{event}").read_text()) for machine in generators] for event in ("start", "end"))
        print(phase, {key: report.get(key) for key in REPORT_KEYS + ["preload", "audit"]})
        print("  misses in each 5 s:", [row["misses"] for row in report["hours"]])
        print("  generators' seconds, median/90%/last:", format_distribution(end - start for start, end in zip(start_times, end_times)))
        start_time, end_time = statistics.median(start_times), statistics.median(end_times)
        if report["reads"]:
            end_time = start_time + report["duration_s"]
        print_hardware_use(machines, start_time, end_time, report["reads"] / report["duration_s"])
        print_counter_rates(machines, start_time, end_time)
        print_waiting_reads(machines, start_time, end_time)


if __name__ == "__main__":
    main()
