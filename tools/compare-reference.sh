#!/bin/sh
# Runs the main job alternately on this build and on b2fc85d's program, and writes the reports to the current directory.
# Start it after "make build". Further arguments go to "holdfast-lab reference".
set -u
[ $# -ge 1 ] || { echo "usage: $0 OLD_EXECUTABLE [FLAG]..." >&2; exit 2; }
lab=$(dirname "$0")/../bin/holdfast-lab old_executable=$1 status=0
shift
for seed in 2 3 4; do
	for case in tiered slow capped; do
		for build in new old; do
			(
				case $case in
				capped) set -- --uplinks slow --capped 0.3 --cache 0.2 "$@" ;;
				*) set -- --uplinks $case "$@" ;;
				esac
				[ $build = new ] || set -- "$@" --executable "$old_executable" --floor 3
				exec "$lab" reference --gateways 6 --first-hour 23 --hours 1 --duration 45s --warmup 15s --drain 12s \
					--seed $seed --report-file "$case-$build-$seed.json" "$@"
			) || status=1
		done
	done
done
exit $status
