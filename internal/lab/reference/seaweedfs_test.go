package reference

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
)

func TestRivalStoresEightReplicasBehindHomeLinks(t *testing.T) {
	skipWithoutKernelSupport(t)
	for _, program := range []string{"weed", "nginx", "redis-server"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	options := NewDefaultOptions()
	options.System = systemSeaweedFS
	if p := runShortPhase(t, options); p.Storage.CopiesPerFile != seaweedReplicaCount || p.PeerBytesPerByte == 0 || p.InterGatewayBytesPerByte == 0 {
		t.Errorf("phase is %+v; expected %d copies, and traffic on uplinks and between caches", p, seaweedReplicaCount)
	}
}

func TestChooseReplicationUsesTheMostDataCenters(t *testing.T) {
	for expected, serverCounts := range map[string]map[string]int{
		"205": {"a": 6, "b": 1, "c": 1, "d": 1}, "106": {"a": 1, "b": 7}, "007": {"a": 8}, "": {"a": 7},
	} {
		if actual, err := chooseReplication(serverCounts); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("chooseReplication(%v) = %q, %v; expected %q", serverCounts, actual, err, expected)
		}
	}
}

func TestShellCommandPreservesSpecialCharacters(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the rival needs Linux")
	}
	const text = `it's "$HOME" %s \n;`
	command := buildShellCommand(filepath.Join(t.TempDir(), text), map[string]string{text: text}, []string{"cat", text})
	if output, err := exec.Command(command[0], append(command[1:], text)...).CombinedOutput(); string(output) != text+text {
		t.Errorf("output is %q with error %v; expected %q twice", output, err, text)
	}
}
