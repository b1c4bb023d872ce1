#!/usr/bin/env bash
# Runs fsck --verify on real peers that follow a generated trace with their uplink limits, under reads. It pauses one
# coordinator and kills another. Bytes and time are scaled alike, so trace days are the days that 80 GB on each peer would take.
# Usage: tools/measure-verification.sh NEW_DIRECTORY [BASE_PORT]
set -euo pipefail
directory=$1 base_port=${2:-7400}
peers=${PEERS:-200} peer_megabytes=${PEER_MEGABYTES:-40} time_scale=${TIME_SCALE:-1440} read_rate=${READ_RATE:-500} seconds=${SECONDS_LIMIT:-420}
bin=${BIN:-bin}
file_bytes=16384
uplink_scale=$(awk "BEGIN { print $peer_megabytes / 80000 * $time_scale }")
mkdir "$directory"
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -r "$directory"' EXIT
run="$directory/run"
run_load() { "$bin/holdfast-lab" load --cluster "$run/cluster.json" --population "$directory/files" --upload-rate 0 --json "$@" 2>>"$directory/load.log"; }
run_fsck() { "$bin/holdfast" fsck --cluster-file "$run/cluster-file.json" --limit 1 --json "$@" 2>>"$directory/fsck.log" || true; }

"$bin/holdfast-lab" trace generate --peers "$peers" --days 40 --seed 7 --output-directory "$directory/trace" >/dev/null
"$bin/holdfast-lab" replay --trace "$directory/trace" --directory "$run" --base-port "$base_port" --hours 0 --time-scale "$time_scale" --uplink-scale "$uplink_scale" \
	--peers-per-process 50 --coordinators 3 --gateways 4 --shards 16 --max-volume-bytes $((peer_megabytes * 1000000 / 75)) --wait-for-signal >/dev/null 2>"$directory/replay.log" &
replay_pid=$!
until [ -f "$run/cluster.json" ]; do kill -0 $replay_pid; sleep 1; done
run_load --files $((peers * peer_megabytes * 1000000 / 8 / file_bytes)) --mean-file-size $file_bytes --bulk-concurrency 256 --read-rate 0 --duration 1s >/dev/null
kill -USR1 $replay_pid
summarize_reads() { jq -c --arg phase "$1" '{$phase, reads_per_s, misses, p50_ms, p99_ms, violations}'; }
# Each phase is one trace day.
day_seconds=$((86400 / time_scale))
run_load --read-rate "$read_rate" --duration ${day_seconds}s | summarize_reads before
run_fsck --job start --wait-for-holders 1h >/dev/null
start=$SECONDS
run_load --read-rate "$read_rate" --duration ${day_seconds}s | summarize_reads during
find_leader_pid() {
	jq --arg leader "$("$bin/holdfast" log-stores list --cluster-file "$run/cluster-file.json" --json | jq -r ".groups[$1 + 1].leader")" \
		'.nodes[] | select(.role == "coordinator" and any(.command[]; endswith($leader))) | .pid' "$run/cluster.json"
}
paused_pid=$(find_leader_pid 1)
kill -STOP "$paused_pid"
sleep 5
kill -CONT "$paused_pid"
sleep 5
kill -KILL "$(find_leader_pid 0)"
while :; do
	run_fsck --job status | jq -c --argjson days "$(awk "BEGIN { printf \"%.1f\", ($SECONDS - $start) / $day_seconds }")" '{$days} + (.verification |
		{state, verified: .verified_copies, pending: .pending_copies, unread: .unread_copies, bad: .bad_copies, peers: .unverified_peer_count,
		first: [.unverified_peers[:4][] | "\(.name) \(.state) \(.pending_copies)"]})' | tee "$directory/status"
	if ! grep -q running "$directory/status" || [ $((SECONDS - start)) -ge "$seconds" ]; then break; fi
	run_load --read-rate "$read_rate" --duration ${day_seconds}s >/dev/null
done
run_fsck --job cancel | jq -c '{problem_counts} + (.verification | {verified_bytes, pending_bytes, states: [.unverified_peers | group_by(.state)[] | {(.[0].state): length}]})'
