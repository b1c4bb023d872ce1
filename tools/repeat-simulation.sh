#!/bin/sh
# Runs one seed of a shard simulation under numbered schedules, from the repository's root, until one fails.
# Usage: tools/repeat-simulation.sh TEST SEED FIRST_SCHEDULE [LAST_SCHEDULE]
#
# A seed determines the faults, but Go's runtime orders maps, select statements and simultaneous timers at random. This script
# builds the test with a runtime that takes those choices from the schedule's number, and runs it on one thread without preemption.
set -eu

if [ $# -lt 3 ] || [ $# -gt 4 ]; then
  echo "usage: $0 TEST SEED FIRST_SCHEDULE [LAST_SCHEDULE]" >&2
  exit 2
fi
test_name=$1 seed=$2 first_schedule=$3 last_schedule=${4:-$3}
source_directory=$("${GO:-go}" env GOROOT)/src
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
replacements=

# Usage: replace_text FILE PATTERN REPLACEMENT
replace_text() {
  if [ ! -e "$directory/$1" ]; then
    mkdir -p "$(dirname "$directory/$1")"
    cat "$source_directory/$1" >"$directory/$1"
    replacements="$replacements${replacements:+,}\"$source_directory/$1\":\"$directory/$1\""
  fi
  if ! grep -q "$2" "$directory/$1"; then
    echo "$source_directory/$1 lacks '$2'; adapt $0 to this release of Go" >&2
    exit 2
  fi
  sed "s/$2/$3/" "$directory/$1" >"$directory/edited" && mv "$directory/edited" "$directory/$1"
}
replace_text runtime/rand.go 'globalRand.state.Init(\*seed)' 'globalRand.state.Init([32]byte{})'
replace_text runtime/rand.go '^func rand() uint64 {' '& if bubble := getg().bubble; bubble != nil { return hashScheduled(uint64(bubble.now)) }'
replace_text math/rand/v2/rand.go 'runtime_rand runtime.rand$' 'runtime_rand runtime.drawForLibrary'
replace_text runtime/select.go 'cheaprandn(uint32(norder + 1))' 'uint32(drawScheduled(\&selectCount) % uint64(norder+1))'
# A select adds its timers in the order of their channels' addresses, so each timer draws its number when it is created.
replace_text runtime/time.go '^type timer struct {' '& identity uint64'
replace_text runtime/time.go '^func (t \*timer) init(.*{' '& t.identity = drawScheduled(\&timerCount)'
replace_text runtime/time.go 't.rand = cheaprand()' 't.rand = uint32(hashScheduled(t.identity + uint64(t.when)))'
replace_text runtime/proc.go '^func retake(now int64) uint32 {' '& if gomaxprocs == 1 { return 0 }'
replace_text runtime/proc.go 'pp.schedtick%61 == 0' false
replace_text runtime/proc.go '^func runqput(pp \*p, gp \*g, next bool) {' '& next = next \&\& gp.bubble != nil'
for file in map.go table.go runtime.go runtime_fast64.go; do
  replace_text "internal/runtime/maps/$file" 'typ\.Hasher(' 'hashKey(typ, '
done
cat >>"$directory/internal/runtime/maps/map.go" <<'END'

// hashKey ignores addresses, which differ between runs.
func hashKey(typ *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr {
	if typ.Key.Kind() == abi.Pointer {
		return seed
	}
	return typ.Hasher(key, seed)
}
END
cat >>"$directory/runtime/rand.go" <<'END'

// Each kind of choice has its own stream. Maps depend only on the time, because pools and caches create a varying number of them.
var scheduleNumber, selectCount, timerCount, libraryCount uint64

//go:linkname drawForLibrary
func drawForLibrary() uint64 { return drawScheduled(&libraryCount) }

func drawScheduled(count *uint64) uint64 {
	if getg().bubble == nil {
		return rand()
	}
	*count++
	return hashScheduled(*count)
}

// hashScheduled is SplitMix64.
func hashScheduled(position uint64) uint64 {
	if scheduleNumber == 0 {
		for _, digit := range gogetenv("SCHEDULE") {
			scheduleNumber = 10*scheduleNumber + uint64(digit-'0')
		}
	}
	value := scheduleNumber<<32 + position*0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
END
echo "{\"Replace\":{$replacements}}" >"$directory/overlay.json"
CGO_ENABLED=0 "${GO:-go}" test -overlay "$directory/overlay.json" -c -o "$directory/simulation.test" ./internal/coordinator/shardleader

for schedule in $(seq "$first_schedule" "$last_schedule"); do
  if ! SCHEDULE=$schedule GOMAXPROCS=1 GOGC=off "$directory/simulation.test" -test.v -test.run "^$test_name\$" -seed "$seed" >"$directory/output"; then
    cat "$directory/output"
    echo "seed $seed fails under schedule $schedule" >&2
    exit 1
  fi
done
cat "$directory/output"
