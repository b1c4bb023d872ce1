// Package deterministic runs unchanged concurrent code so that a seed determines its execution exactly.
//
// A testing/synctest bubble fakes only the clock. The order of goroutines, select statements, equal timers, maps and the global
// random generators stay random. BuildTest therefore compiles a package's tests with an overlay of the Go runtime, which runs
// goroutines one at a time, in FIFO order and without preemption, and derives every other choice from the seed of Run.
//
// Code in Run needs no mutex. It must not depend on the timing of sockets or on the order of a map with over eight pointers as keys.
// journal/name-simulation.md has the alternatives.
package deterministic

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Patch replaces the only occurrence of Old in the file at Path. An empty Old appends New.
type Patch struct{ Path, Old, New string }

// runtimePatches have paths relative to GOROOT/src.
var runtimePatches = []Patch{
	// Without sysmon, no goroutine is preempted, none loses its processor in a system call, and the run queue is FIFO.
	{"runtime/proc.go", `const haveSysmon = GOARCH != "wasm"`, "const haveSysmon = false"},
	{"runtime/proc.go", "if pp.schedtick%61 == 0 && !sched.runq.empty() {", "if false {"},
	// A sync.Mutex changes the order of its waiters once one has waited for a millisecond of real time.
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {\n\treturn nanotime()", "func internal_sync_nanotime() int64 {\n\treturn 1"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "uint32(NextSeededRandom() % uint64(norder+1))"},
	// A timer gets its rank among equal ones when it is created, because select schedules its timers in the order of their addresses.
	{"runtime/time.go", "t.rand = cheaprand()", ""},
	{"runtime/time.go", "lockInit(&t.mu, lockRankTimer)", "lockInit(&t.mu, lockRankTimer)\n\tt.rand = uint32(NextSeededRandom())"},
	// Packages take the origins of their clocks from time.Now when they are initialized.
	{"runtime/time.go", "\treturn time_now()\n", "\t_, _, mono = time_now()\n\treturn 946684800, 0, mono\n"},
	{"runtime/synctest.go", `throw("time went backwards")`, "next = bubble.now"},
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"},
	// Maps get a constant, because lazy initialization creates some only in a process's first run.
	{"runtime/rand.go", "func rand() uint64 {", "func rand() uint64 {\n\tif getg().bubble != nil {\n\t\treturn mapSeed\n\t}"},
	{"runtime/rand.go", "", `
var mapSeed, seededState uint64

func SetSeed(seed uint64) {
	seededState = seed
	mapSeed = NextSeededRandom() | 1
}

// NextSeededRandom is SplitMix64.
func NextSeededRandom() uint64 {
	if getg().bubble == nil {
		return rand()
	}
	seededState += 0x9e3779b97f4a7c15
	x := (seededState ^ seededState>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func AdvanceBubbleClock(nanoseconds int64) { getg().bubble.now += nanoseconds }

//go:linkname seededRandom
func seededRandom() uint64 { return NextSeededRandom() }
`},
	{"math/rand/rand.go", "go:linkname runtime_rand runtime.rand", "go:linkname runtime_rand runtime.seededRandom"},
	{"math/rand/v2/rand.go", "go:linkname runtime_rand runtime.rand", "go:linkname runtime_rand runtime.seededRandom"},
}

// BuildTest compiles the tests of the working directory's package into outputDirectory, and returns the executable.
// sourcePatches have paths relative to the working directory, and change no file on disk.
func BuildTest(outputDirectory string, sourcePatches ...Patch) (executable string, err error) {
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	replacements := map[string]string{}
	for index, patch := range append(sourcePatches, runtimePatches...) {
		if index >= len(sourcePatches) {
			patch.Path = filepath.Join(strings.TrimSpace(string(goRoot)), "src", patch.Path)
		}
		if err := applyPatch(patch, replacements, filepath.Join(outputDirectory, fmt.Sprint(index, ".go"))); err != nil {
			return "", err
		}
	}
	overlayPath, executable := filepath.Join(outputDirectory, "overlay.json"), filepath.Join(outputDirectory, "deterministic.test")
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements}) // A map of strings always has an encoding.
	if err := os.WriteFile(overlayPath, overlay, 0o600); err != nil {
		return "", err
	}
	command := exec.Command("go", "test", "-c", "-trimpath", "-vet=off", "-tags=deterministic", "-overlay", overlayPath, "-o", executable)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the tests with the overlay: %w\n%s", err, output)
	}
	return executable, nil
}

// applyPatch writes the patched file to outputPath, and records that in replacements.
func applyPatch(patch Patch, replacements map[string]string, outputPath string) error {
	path, err := filepath.Abs(patch.Path)
	if err != nil {
		return err
	}
	inputPath, isPatched := replacements[path]
	if !isPatched {
		inputPath = path
	}
	content, err := os.ReadFile(inputPath)
	if err != nil {
		return err
	}
	patched := string(content) + patch.New
	if patch.Old != "" {
		if count := strings.Count(string(content), patch.Old); count != 1 {
			return fmt.Errorf("%s has %d occurrences of %q; expected 1", path, count, patch.Old)
		}
		patched = strings.Replace(string(content), patch.Old, patch.New, 1)
	}
	replacements[path] = outputPath
	return os.WriteFile(outputPath, []byte(patched), 0o600)
}
