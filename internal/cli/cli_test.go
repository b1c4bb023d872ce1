package cli

import (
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

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

const testContent = "archived content"

var (
	testHash    = fmt.Sprintf("%x", sha256.Sum256([]byte(testContent)))
	corruptHash = strings.Repeat("c", 64)
	unknownHash = strings.Repeat("0", 64)
)

// runCommand runs holdfast with testContent as standard input, and returns its standard output.
func runCommand(t *testing.T, expectedCode cliutil.ExitCode, arguments ...string) string {
	t.Helper()
	var output, errorOutput strings.Builder
	root := NewRootCommand()
	root.SetIn(strings.NewReader(testContent))
	root.SetOut(&output)
	root.SetErr(&errorOutput)
	if code := cliutil.Execute(t.Context(), root, arguments); code != expectedCode {
		t.Fatalf("holdfast %q exited with %d; expected %d\n%s", arguments, code, expectedCode, &errorOutput)
	}
	return output.String()
}

func decodeObject(t *testing.T, output string) (object map[string]any) {
	t.Helper()
	if err := json.Unmarshal([]byte(output), &object); err != nil {
		t.Fatalf("output %q is not one JSON object: %v", output, err)
	}
	return object
}

// startFakeGateway points the environment at a gateway that answers testContent for testHash and corruptHash.
func startFakeGateway(t *testing.T) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Header.Get("Authorization") != "Bearer secret":
			writer.WriteHeader(http.StatusUnauthorized)
		case request.Method == http.MethodPut:
			body, _ := io.ReadAll(request.Body)
			fmt.Fprintf(writer, `{"sha256":"%x","size":%d}`, sha256.Sum256(body), len(body))
		case request.Method == http.MethodDelete && strings.HasSuffix(request.URL.Path, corruptHash):
			writer.WriteHeader(http.StatusConflict)
		case request.URL.Path == "/v1/catalog-log":
			_, _ = writer.Write([]byte(`{"state": "healthy"}`))
		case request.URL.Path == "/v1/reads":
			fmt.Fprint(writer, `{"read_count":3}`)
		case request.URL.Path == "/v1/status":
			fmt.Fprint(writer, `{"peers_online":7}`)
		case strings.HasSuffix(request.URL.Path, "/copies"):
			writer.WriteHeader(http.StatusServiceUnavailable)
		case strings.HasSuffix(request.URL.Path, unknownHash):
			writer.Header().Set("X-Error-Code", "not_found")
			http.Error(writer, `{"code":"not_found","message":"file not found"}`, http.StatusNotFound)
		default:
			fmt.Fprint(writer, testContent)
		}
	}))
	t.Cleanup(server.Close)
	t.Setenv("HOLDFAST_GATEWAY", server.URL)
	t.Setenv("HOLDFAST_TOKEN", "secret")
	return server.URL
}

func TestClientCommands(t *testing.T) {
	startFakeGateway(t)
	path := filepath.Join(t.TempDir(), "output")
	if output := runCommand(t, cliutil.ExitSuccess, "put", "-"); output != testHash+"\n" {
		t.Errorf("put printed %q; expected the hash", output)
	}
	if output := runCommand(t, cliutil.ExitSuccess, "get", testHash); output != testContent {
		t.Errorf("get printed %q; expected the content", output)
	}
	runCommand(t, cliutil.ExitSuccess, "get", testHash, path)
	if result := decodeObject(t, runCommand(t, cliutil.ExitSuccess, "put", path, "--json")); result["sha256"] != testHash {
		t.Errorf("put of the fetched file printed %v", result)
	}
	if status := decodeObject(t, runCommand(t, cliutil.ExitSuccess, "status", "--json")); status["peers_online"] != 7.0 {
		t.Errorf("status printed %v", status)
	}
	runCommand(t, cliutil.ExitSuccess, "rm", testHash)
	runCommand(t, cliutil.ExitConflict, "rm", corruptHash)
	runCommand(t, cliutil.ExitDenied, "status", "--token", "wrong")
	runCommand(t, cliutil.ExitUnavailable, "status", testHash, "--attempts", "1")
	runCommand(t, cliutil.ExitUsage, "get", "abc")
	runCommand(t, cliutil.ExitUsage, "get", testHash, "--json")
}

func TestFailedGetLeavesOutputUnchanged(t *testing.T) {
	startFakeGateway(t)
	directory := t.TempDir()
	path := filepath.Join(directory, "output")
	runCommand(t, cliutil.ExitCorrupt, "get", corruptHash, "--output", path)
	if entries, _ := os.ReadDir(directory); len(entries) != 0 {
		t.Errorf("a failed get left %v", entries)
	}
	runCommand(t, cliutil.ExitSuccess, "get", testHash, path)
	runCommand(t, cliutil.ExitNotFound, "get", unknownHash, path)
	if content, _ := os.ReadFile(path); string(content) != testContent {
		t.Errorf("a failed get changed the existing file to %q", content)
	}
	if output := runCommand(t, cliutil.ExitCorrupt, "get", corruptHash); output != "" {
		t.Errorf("get printed the unverified bytes %q", output)
	}
}

func TestTokenWithByteOrderMarkAndCRLF(t *testing.T) {
	startFakeGateway(t)
	t.Setenv("HOLDFAST_TOKEN", "\uFEFFsecret\r\n")
	runCommand(t, cliutil.ExitSuccess, "status")
}

func TestManifestOverridesEnvironment(t *testing.T) {
	directory := t.TempDir()
	manifest := fmt.Sprintf(`{"gateways":[%q],"token":"secret"}`, startFakeGateway(t))
	if err := os.WriteFile(filepath.Join(directory, localcluster.ManifestFileName), []byte(manifest), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("HOLDFAST_GATEWAY", "invalid")
	t.Setenv("HOLDFAST_TOKEN", "wrong")
	runCommand(t, cliutil.ExitSuccess, "status", "--cluster", directory)
}

func TestUsageErrorsCreateNothing(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("HOLDFAST_GATEWAY", "")
	t.Setenv("HOLDFAST_CLUSTER", "")
	for _, arguments := range []string{
		"status", "peer", "cluster down", "cluster up", "cluster up --directory d --floor 9", "cluster up --directory d --peers -1",
		"peer --data-directory d --quota lots", "peer --data-directory d --time-zone noon",
		"peer --data-directory d --quota 200", "peer set --data-directory d --uplink 10",
		"gateway --data-directory d --cluster-file f --link-address :1", "init --cluster-file f",
		"init --cluster-file f --coordinators 127.0.0.1", "init --cluster-file f --coordinators 127.0.0.1:1 --replicas 3",
	} {
		if result := decodeObject(t, runCommand(t, cliutil.ExitUsage, strings.Fields(arguments+" --json")...)); result["code"] != "usage" {
			t.Errorf("holdfast %s printed %v", arguments, result)
		}
	}
	if entries, _ := os.ReadDir("."); len(entries) != 0 {
		t.Errorf("the commands created %v", entries)
	}
}

func TestDataDirectoryExpandsTilde(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("USERPROFILE", home)
	result := decodeObject(t, runCommand(t, cliutil.ExitNotFound, "peer", "status", "--data-directory=~/holdfast", "--json"))
	if expected := filepath.Join(home, "holdfast"); !strings.Contains(fmt.Sprint(result["message"]), expected) {
		t.Errorf("peer status printed %v; expected the directory %s", result, expected)
	}
}

func TestServiceInstallRefusesFlagsThatAreNotStored(t *testing.T) {
	// Without an invitation, the command fails before it reaches the service manager.
	arguments := []string{"peer", "service", "install", "--data-directory", t.TempDir()}
	runCommand(t, cliutil.ExitFailure, arguments...)
	for _, flag := range []string{"--gateway-links=6", "--debug-address=127.0.0.1:0", "--send-delay=1s"} {
		runCommand(t, cliutil.ExitUsage, append(arguments, flag)...)
	}
}
func TestGatewayListIgnoresWhitespaceAndEmptyElements(t *testing.T) {
	url := startFakeGateway(t)
	t.Setenv("HOLDFAST_GATEWAY", url+", "+url+",\r")
	runCommand(t, cliutil.ExitSuccess, "status")
	runCommand(t, cliutil.ExitSuccess, "status", "--gateway", url+", "+url)
	runCommand(t, cliutil.ExitUsage, "status", "--gateway", ",")
}

func TestPutAndGetAcceptRecursiveFlag(t *testing.T) {
	startFakeGateway(t)
	runCommand(t, cliutil.ExitSuccess, "put", "-r", "-")
	runCommand(t, cliutil.ExitSuccess, "get", "--recursive", testHash)
}

func TestUsageErrorsNameTheCorrection(t *testing.T) {
	startFakeGateway(t)
	t.Chdir(t.TempDir())
	testutil.RequireNoError(t, os.WriteFile("invitation.txt", nil, 0o600))
	for arguments, expected := range map[string]string{
		"put":                      "expected PATH [BUCKET/KEY]",
		"peer status directory":    `argument "directory" is unexpected`,
		"upload photo.jpg":         "\tput\n",
		"cp ./photo.jpg family/":   "is a local path",
		"cp family/photo.jpg /tmp": "is a local path",
		"link a/b --lifetime 8d":   "expected 1s to 168h",
		"peer --data-directory d --invitation invitation.txt": "--invitation-file",
	} {
		result := decodeObject(t, runCommand(t, cliutil.ExitUsage, strings.Fields(arguments+" --json")...))
		if !strings.Contains(fmt.Sprint(result["message"]), expected) {
			t.Errorf("holdfast %s printed %v; expected a message that contains %q", arguments, result, expected)
		}
	}
}
