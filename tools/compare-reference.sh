#!/bin/sh
# Runs the reference workload on this build, an older holdfast and the rival, in rotating order, and writes the reports to
# the current directory. Start it on every host after "make build". Further arguments go to "holdfast-lab reference".
set -u
[ $# -ge 1 ] || { echo "usage: $0 OLD_EXECUTABLE [FLAG]..." >&2; exit 2; }
lab=$(dirname "$0")/../bin/holdfast-lab old_executable=$1 status=0
shift
for uplinks in tiered slow; do
	for seed in 2 3 4; do
		case $seed in
		2) systems="new old rival" variants="--phase evening,cache=0,warmup=10s,duration=30s,drain=10s" ;;
		3) systems="old rival new" variants="--phase evening,cache=0.2,warmup=20s,duration=30s,drain=10s" ;;
		4) systems="rival new old" variants="--phase steady,ample=true,warmup=8s,duration=12s,drain=3s --phase scan,warmup=6s,duration=15s,drain=8s" ;;
		esac
		for system in $systems; do
			(
				case $system in
				old) set -- "$@" --executable "$old_executable" --preload-delay 0 ;;
				rival) set -- "$@" --system seaweedfs ;;
				esac
				# shellcheck disable=SC2086 # variants has several arguments.
				exec "$lab" reference --uplinks $uplinks --seed $seed --phase evening,duration=170s,drain=60s $variants \
					--report-file "$uplinks-$system-$seed.json" "$@"
			) || status=1
		done
	done
done
exit $status
