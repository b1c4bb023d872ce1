#!/bin/sh
# Runs the main job alternately on each variant, writes the reports to the current directory, and prints a row for each phase.
# Start it after "make build". Further arguments go to "holdfast-lab reference".
#
# VARIANTS may have new (this build), redirects (the same with public URLs), old (OLD_EXECUTABLE, from b2fc85d) and rival.
# CASES may have tiered, slow and capped, which the rival lacks. PROTOCOLS may have h2 and http.
set -u
[ $# -ge 1 ] || { echo "usage: [SEEDS=...] [CASES=...] [VARIANTS=...] [PROTOCOLS=...] $0 OLD_EXECUTABLE [FLAG]..." >&2; exit 2; }
lab=$(dirname "$0")/../bin/holdfast-lab old_executable=$1 status=0 reports=
shift
for protocol in ${PROTOCOLS:-h2}; do
	set -- "$@" --phase "evening,protocol=$protocol"
done
for seed in ${SEEDS:-2 3 4}; do
	for case in ${CASES:-tiered slow capped}; do
		for variant in ${VARIANTS:-new old}; do
			report=$case-$variant-$seed.json reports="$reports $case-$variant-$seed.json"
			(
				case $case in
				capped) set -- --uplinks slow --capped 0.3 --cache 0.2 "$@" ;;
				*) set -- --uplinks "$case" "$@" ;;
				esac
				case $variant in
				redirects) set -- "$@" --redirects ;;
				old) set -- "$@" --executable "$old_executable" --floor 3 ;;
				rival) set -- "$@" --system seaweedfs ;;
				esac
				exec "$lab" reference --gateways 6 --first-hour 23 --hours 1 --duration 45s --warmup 15s --drain 12s \
					--seed "$seed" --report-file "$report" "$@"
			) || status=1
		done
	done
done
echo "report, phase, MB in time for each gateway CPU second, misses, reads, bytes between gateways for each byte read"
for report in $reports; do
	jq -r --arg report "$report" '.phases[] | [$report, .name, (.bytes_in_time_per_gateway_cpu_s / 1e6 | round), .misses, .reads,
		(.inter_gateway_bytes_per_byte_read * 100 | round / 100)] | @tsv' "$report" || status=1
done
exit $status
