#!/bin/sh
# Measures Holdfast, SeaweedFS and MinIO on the same cores, and the roofline of an uncached read. Needs Linux, and
# weed and minio on PATH. Arguments go to "holdfast-lab throughput".
set -eu
cd "$(dirname "$0")/.."
server_cpus=${SERVER_CPUS:-0-7}
client_cpus=${CLIENT_CPUS:-8-$(($(nproc) - 1))}
for program in weed minio taskset; do
	command -v "$program" >/dev/null || { echo "$program is not on PATH" >&2; exit 2; }
done
make -s build
taskset -c "$server_cpus" go test -run '^$' -bench Roofline -benchtime 500ms ./internal/lab/throughput |
	awk '/^Benchmark/ { sub("Benchmark", "", $1); print $1, $5, $6 }'
exec taskset -c "$client_cpus" bin/holdfast-lab throughput --server-cpus "$server_cpus" \
	--systems "${SYSTEMS:-holdfast,holdfast-uncached,holdfast-target-3,seaweedfs,minio}" "$@"
