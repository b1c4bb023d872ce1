//go:build linux

package volunteers

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/fstest"

	"aead.dev/minisign"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

const (
	nativePlatform     = "linux-" + runtime.GOARCH
	firstFaultyVersion = "v1.2.0"
	// A peer installs a release with shortSoakTime within seconds. With longSoakTime, its trial outlasts any wait of a test.
	shortSoakTime, longSoakTime = "100ms", "8s"
	buildPackage                = "github.com/selwyn-commons/holdfast/internal/base/buildinfo"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// runProgram returns the standard output of a program that must succeed. environment is added to the test's.
func runProgram(t *testing.T, environment []string, name string, arguments ...string) string {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		testutil.ReportMissingPrerequisite(t, err)
	}
	command := exec.CommandContext(t.Context(), name, arguments...)
	var log strings.Builder
	command.Dir, command.Env, command.Stderr = "../../..", append(os.Environ(), environment...), &log
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", name, arguments, err, &log)
	}
	return strings.TrimSpace(string(output))
}

// publisher builds and signs releases for one platform.
type publisher struct {
	t          *testing.T
	platform   string
	publicKey  minisign.PublicKey
	privateKey minisign.PrivateKey
}

// The tests share one key and their releases, because each takes seconds to link and compress.
var (
	sharedPublicKey, sharedPrivateKey, _ = minisign.GenerateKey(nil) // crypto/rand does not fail.
	sharedReleases                       sync.Map
)

type sharedRelease struct {
	mutex sync.Mutex
	files fstest.MapFS
}

func newPublisher(t *testing.T, platform string) *publisher {
	return &publisher{t, platform, sharedPublicKey, sharedPrivateKey}
}

// copyRelease returns a new directory with a signed release. From firstFaultyVersion, its program is testdata/faulty.
func (p *publisher) copyRelease(version string) (directory string) {
	p.t.Helper()
	value, _ := sharedReleases.LoadOrStore(p.platform+version, &sharedRelease{})
	shared := value.(*sharedRelease)
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if shared.files != nil {
		directory = p.t.TempDir()
		testutil.RequireNoError(p.t, os.CopyFS(directory, shared.files))
		return directory
	}
	if version < firstFaultyVersion {
		directory = p.buildRelease(version)
	} else {
		directory = p.buildFaultyRelease(version)
	}
	entries, err := os.ReadDir(directory)
	testutil.RequireNoError(p.t, err)
	files := fstest.MapFS{}
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		testutil.RequireNoError(p.t, err)
		files[entry.Name()] = &fstest.MapFile{Data: data}
	}
	shared.files = files
	return directory
}

// setFatalArgument makes the faulty programs in directory exit if they get argument. No program gets an empty one.
func setFatalArgument(t *testing.T, directory, argument string) {
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "fatal-argument"), []byte(argument), 0o600))
}

// buildRelease runs the script of "make release", signs the result, and returns its directory.
func (p *publisher) buildRelease(version string, environment ...string) (directory string) {
	p.t.Helper()
	directory = p.t.TempDir()
	runProgram(p.t, append([]string{
		"VERSION=" + version, "PLATFORMS=" + p.platform, "IMAGE_PLATFORMS=", "RELEASE_DIRECTORY=" + directory, "UPDATE_KEYS=" + p.publicKey.String(),
	}, environment...), "sh", "deploy/release.sh")
	p.signRelease(directory)
	return directory
}

// buildFaultyRelease is buildRelease for testdata/faulty.
func (p *publisher) buildFaultyRelease(version string) (directory string) {
	p.t.Helper()
	directory, name := p.t.TempDir(), "holdfast-"+version+"-"+p.platform
	system, architecture, _ := strings.Cut(p.platform, "-")
	programName, pack := "holdfast", `tar -cf - "$1" | gzip -1 > "$1.tar.gz"`
	if system == "windows" {
		programName, pack = "holdfast.exe", `zip -qr "$1.zip" "$1"`
	}
	runProgram(p.t, []string{"CGO_ENABLED=0", "GOOS=" + system, "GOARCH=" + architecture}, "go", "build", "-trimpath", "-o", filepath.Join(directory, name, programName),
		fmt.Sprintf("-ldflags=-s -w -X %[1]s.version=%s -X %[1]s.updateKeys=%[3]s", buildPackage, version, p.publicKey),
		"./internal/e2e/volunteers/testdata/faulty")
	runProgram(p.t, nil, "sh", "-ec", `cd "$0"; `+pack+`; rm -r "$1"; sha256sum "$1".* > SHA256SUMS`, directory, name)
	p.signRelease(directory)
	return directory
}

func (p *publisher) signRelease(directory string) {
	p.t.Helper()
	checksums, err := os.ReadFile(filepath.Join(directory, "SHA256SUMS"))
	testutil.RequireNoError(p.t, err)
	testutil.RequireNoError(p.t, os.WriteFile(filepath.Join(directory, "SHA256SUMS.minisig"), minisign.Sign(p.privateKey, checksums), 0o600))
}

// unpackRelease returns the path of a release's program, in a new directory.
func (p *publisher) unpackRelease(directory, version string) string {
	p.t.Helper()
	destination, name := p.t.TempDir(), "holdfast-"+version+"-"+p.platform
	if strings.HasPrefix(p.platform, "windows") {
		runProgram(p.t, nil, "unzip", "-q", filepath.Join(directory, name+".zip"), "-d", destination)
		return filepath.Join(destination, name, "holdfast.exe")
	}
	runProgram(p.t, nil, "tar", "-C", destination, "-xf", filepath.Join(directory, name+".tar.gz"))
	return filepath.Join(destination, name, "holdfast")
}

func (p *publisher) publishRelease(c *clustertest.Cluster, expected cliutil.ExitCode, directory, soakTime string) {
	c.T.Helper()
	c.RequireOperatorCommand(expected, nil, "updates", "publish", directory, "--soak", soakTime, "--public-key", p.publicKey.String())
}

// waitForRollout waits until the JSON of "holdfast updates status" contains each of the expected texts.
func waitForRollout(c *clustertest.Cluster, expected ...string) {
	c.T.Helper()
	c.WaitUntil(func() error {
		var status json.RawMessage
		err := clustertest.RunOperatorCommand(c.T.Context(), c.Manifest().ClusterFile, cliutil.ExitSuccess, &status, "updates", "status")
		for _, text := range expected {
			if err == nil && !strings.Contains(string(status), text) {
				return fmt.Errorf("the rollout is %s; expected %s", status, text)
			}
		}
		return err
	})
}
