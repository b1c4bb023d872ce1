package check

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// clockOffsetSuffix names the symbolic link, beside a node's data directory, whose target is its clock offset in seconds.
const clockOffsetSuffix = ".clock-offset"

// SourceEdit replaces the only occurrence of Old in a source file. A relative Path starts at the module's root.
type SourceEdit struct{ Path, Old, New string }

// BuildExecutable builds holdfast from the source in moduleDirectory into outputDirectory, and returns its path. The
// edits are a build overlay, so no source file changes.
func BuildExecutable(moduleDirectory, outputDirectory string, edits ...SourceEdit) (string, error) {
	return buildProgram("holdfast", moduleDirectory, outputDirectory, edits)
}

func buildProgram(name, moduleDirectory, outputDirectory string, edits []SourceEdit) (string, error) {
	moduleDirectory, err := filepath.Abs(moduleDirectory)
	if err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for _, edit := range edits {
		path := edit.Path
		if !filepath.IsAbs(path) {
			path = filepath.Join(moduleDirectory, path)
		}
		source := path
		if replacements[path] == "" {
			replacements[path] = filepath.Join(outputDirectory, fmt.Sprintf("overlay-%d.go", len(replacements)))
		} else {
			source = replacements[path]
		}
		text, err := os.ReadFile(source)
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(text), edit.Old); count != 1 {
			return "", fmt.Errorf("%s contains %q %d times; expected once", path, edit.Old, count)
		}
		if err := os.WriteFile(replacements[path], []byte(strings.Replace(string(text), edit.Old, edit.New, 1)), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath, executable := filepath.Join(outputDirectory, "overlay.json"), filepath.Join(outputDirectory, name)
	if err := os.WriteFile(overlayPath, overlay, 0o600); err != nil {
		return "", err
	}
	return executable, runProgram("go", "build", "-C", moduleDirectory, "-overlay", overlayPath, "-o", executable, "./cmd/"+name)
}

// BuildSkewableExecutable builds holdfast with a time.Now whose wall clock the checker can shift while the node runs.
// Go reads the clock without libc, and Linux has no per-process wall clock, so only a build can do this.
func BuildSkewableExecutable(moduleDirectory, outputDirectory string) (string, error) {
	root, err := exec.Command("go", "env", "-C", moduleDirectory, "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("run go env: %w", err)
	}
	timePath := filepath.Join(strings.TrimSpace(string(root)), "src", "time", "time.go")
	return BuildExecutable(moduleDirectory, outputDirectory,
		SourceEdit{timePath, "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n",
			"var WallOffsetSeconds int64\n\nfunc Now() Time {\n\tsec, nsec, mono := runtimeNow()\n\tsec += WallOffsetSeconds\n"},
		SourceEdit{"cmd/holdfast/main.go", "package main\n", "package main\nimport (skewOS \"os\"; skewParse \"strconv\"; skewStrings \"strings\"; skewTime \"time\")\n"},
		SourceEdit{"cmd/holdfast/main.go", "func main() {", `func main() {
	path := ""
	for _, argument := range skewOS.Args {
		if directory, ok := skewStrings.CutPrefix(argument, "--data-directory="); ok {
			path = directory + "` + clockOffsetSuffix + `"
		}
	}
	go func() {
		for range skewTime.Tick(100 * skewTime.Millisecond) {
			target, _ := skewOS.Readlink(path)
			skewTime.WallOffsetSeconds, _ = skewParse.ParseInt(target, 10, 64)
		}
	}()
`})
}
