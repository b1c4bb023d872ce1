package labcli

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

func runCommand(t *testing.T, arguments ...string) (code cliutil.ExitCode, stdout, stderr string) {
	t.Helper()
	var output, errorOutput bytes.Buffer
	root := NewRootCommand()
	root.SetOut(&output)
	root.SetErr(&errorOutput)
	code = cliutil.Execute(t.Context(), root, arguments)
	return code, output.String(), errorOutput.String()
}

func TestTraceGenerateWritesLoadableTrace(t *testing.T) {
	directory := t.TempDir()
	code, stdout, stderr := runCommand(t, "trace", "generate", "--peers=20", "--days=3", "--seed=5", "--output-directory", directory, "--json")
	if code != cliutil.ExitSuccess || !json.Valid([]byte(stdout)) {
		t.Fatalf("exit code %d, output %q, errors %q", code, stdout, stderr)
	}
	if _, err := trace.Load(directory, 1); err != nil {
		t.Error(err)
	}
}

func TestInvalidFlagsAreUsageErrors(t *testing.T) {
	for arguments, expected := range map[string]string{
		"load":                                     "[cluster gateway] is required",
		"replay":                                   "--trace is required",
		"usage --role=gateway":                     "--pid is required",
		"benchmark --time-scale=0":                 "time scale is 0",
		"benchmark --read-rate=-1":                 "read rate is -1",
		"benchmark --target=2":                     "target is 2",
		"outages --trace=absent --target=2":        "target is 2",
		"outages --trace=absent --outage-days=1":   "outage days are [1]",
		"outages --trace=absent --baselines=other": `policy is "other"`,
		"catalog measure --cluster-file=absent --batch-size=-1":    "batch-size is -1",
		"catalog measure --cluster-file=absent --lookup-clients=0": "at least 1 client",
		"reference --uplinks=fast":                                 `uplinks is "fast"`,
		"reference --hosts=a,b":                                    "hosts has 2 entries",
		"reference --phase=night":                                  `kind is "night"`,
		"reference --phase=scan,online=2":                          "online is 2",
		"demo --members=0":                                         "members is 0",
		"reference --system=other":                                 `system is "other"`,
		"reference --system=seaweedfs --client=owner":              "supports none of them",
		"benchmark --peers=0":                                      "peers is 0",
		"benchmark --mean-file-size=abc":                           `size is "abc"`,
	} {
		if code, _, stderr := runCommand(t, strings.Fields(arguments)...); code != cliutil.ExitUsage || !strings.Contains(stderr, expected) {
			t.Errorf("%s: exit code %d and errors %q; expected a usage error with %q", arguments, code, stderr, expected)
		}
	}
}

func TestLoadReportsViolationsInTraceHours(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPut {
			writer.WriteHeader(http.StatusNotFound)
			return
		}
		content, _ := io.ReadAll(request.Body)
		fmt.Fprintf(writer, `{"sha256":"%x","size":%d}`, sha256.Sum256(content), len(content))
	}))
	defer server.Close()
	directory := t.TempDir()
	for name, content := range map[string]string{
		"cluster.json": fmt.Sprintf(`{"gateways":[%q],"token":"token"}`, server.URL),
		"replay.json":  `{"version":1,"time_scale":36000}`,
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	code, stdout, stderr := runCommand(t, "load", "--cluster", filepath.Join(directory, "cluster.json"), "--files=3", "--read-rate=200", "--duration=200ms", "--json")
	var report struct {
		Hours      []json.RawMessage `json:"hours"`
		Violations int               `json:"violations"`
	}
	if err := json.Unmarshal([]byte(stdout), &report); err != nil || code != cliutil.ExitFailure || report.Violations == 0 || len(report.Hours) != 2 {
		t.Errorf("exit code %d, output %q, errors %q", code, stdout, stderr)
	}
}
