#!/bin/sh
# Measures the CPU time per byte of one gateway core and of nginx's proxy_cache, for cached and uncached 1.5 MiB over
# HTTPS. Needs Linux, and nginx on PATH. Start it after "make build". Arguments go to "holdfast-lab throughput".
set -eu
other_cpus=${OTHER_CPUS:-4-$(($(nproc) - 1))}
exec taskset -c "$other_cpus" "$(dirname "$0")/../bin/holdfast-lab" throughput --gateway-cpus "${GATEWAY_CPUS:-1}" \
	--systems "${SYSTEMS:-holdfast,holdfast-disk,nginx,holdfast-uncached,nginx-storing,nginx-uncached}" \
	--protocols "${PROTOCOLS:-https,h2}" --apis native --workloads get-large --connections 16 --peers 8 "$@"
