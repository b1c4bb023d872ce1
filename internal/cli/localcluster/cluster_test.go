//go:build unix

package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func startCluster(t *testing.T, options Options) *Cluster {
	t.Helper()
	options.Executable = os.Args[0]
	cluster, err := Start(t.Context(), options)
	testutil.RequireNoError(t, err)
	t.Cleanup(cluster.Stop)
	return cluster
}

func expectStartError(t *testing.T, options Options, expectedText string) {
	t.Helper()
	options.Executable = os.Args[0]
	cluster, err := Start(t.Context(), options)
	if err == nil {
		cluster.Stop()
	}
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v; expected it to contain %q", err, expectedText)
	}
}

func hasFile(elements ...string) bool {
	_, err := os.Stat(filepath.Join(elements...))
	return err == nil
}

func TestStartWritesManifestAndStopEndsPausedNodes(t *testing.T) {
	peers := GeneratePeers(5)
	peers[4].Stopped = true
	cluster := startCluster(t, Options{Directory: t.TempDir(), GatewayCount: 2, CoordinatorCount: 3, Peers: peers,
		BeforePeers: func(_ context.Context, cluster *Cluster) error {
			if cluster.IsNodeRunning("peer-0") || cluster.Client().GetDirectory().GetSettings().GetReplicaCount() != 3 {
				return errors.New("BeforePeers ran after a peer started, or without a directory of 3 replicas")
			}
			return nil
		}})
	manifest, err := LoadManifest(cluster.GetManifestPath())
	testutil.RequireNoError(t, err)
	if info, _ := os.Stat(cluster.GetManifestPath()); info.Mode().Perm() != 0o600 {
		t.Errorf("manifest mode is %v; expected 0600", info.Mode())
	}
	if len(manifest.Nodes) != 10 || manifest.Gateways[1] != fmt.Sprint("http://127.0.0.1:", cluster.layout.BasePort+2) || manifest.S3.SecretKey == "" {
		t.Errorf("manifest is %+v", manifest)
	}
	testutil.RequireNoError(t, cluster.PauseNode("peer-0"))
	cluster.Stop()
	for _, node := range manifest.Nodes {
		if (node.PID == 0) != (node.Name == "peer-4") || cluster.IsNodeRunning(node.Name) {
			t.Errorf("node %s had PID %d; running after Stop: %v", node.Name, node.PID, cluster.IsNodeRunning(node.Name))
		}
	}
	if !hasFile(manifest.Nodes[0].DataDirectory, "stopped") {
		t.Error("the paused peer did not exit gracefully")
	}
	if cluster.StartNode("peer-0") == nil {
		t.Error("StartNode succeeded after Stop")
	}
}

func TestOnlyGatewaysReceiveTheSizeScale(t *testing.T) {
	cluster := startCluster(t, Options{Directory: t.TempDir(), Peers: GeneratePeers(3), SizeScale: 0.00273})
	for _, node := range cluster.Manifest().Nodes {
		if slices.Contains(node.Command, "--size-scale=0.00273") != (node.Role == RoleGateway) {
			t.Errorf("node %s has command %v; expected --size-scale=0.00273 on gateways only", node.Name, node.Command)
		}
	}
}

func TestCommandRestartsWipedNode(t *testing.T) {
	cluster := startCluster(t, Options{Directory: t.TempDir(), Peers: GeneratePeers(3)})
	node := cluster.Manifest().Nodes[0]
	if cluster.StartNode(node.Name) == nil || cluster.KillNode("unknown") == nil {
		t.Error("starting a running node, or killing an unknown one, succeeded")
	}
	testutil.RequireNoError(t, cluster.WipeNode(node.Name))
	if hasFile(node.DataDirectory) || cluster.IsNodeRunning(node.Name) {
		t.Fatal("the wiped node still has data or a process")
	}
	command := exec.Command(node.Command[0], node.Command[1:]...)
	command.Dir = t.TempDir()
	testutil.RequireNoError(t, command.Start())
	defer func() { _ = command.Process.Kill(); _ = command.Wait() }()
	testutil.WaitUntil(t, "the peer restarts", func() bool { return hasFile(node.DataDirectory, startedFileName) })
}

func TestReopenKeepsClusterAndRejectsConflicts(t *testing.T) {
	directory := t.TempDir()
	cluster := startCluster(t, Options{Directory: directory, Peers: GeneratePeers(3)})
	before := cluster.Manifest()
	expectStartError(t, Options{Directory: directory}, "stop the cluster that runs there")
	if !hasFile(cluster.GetManifestPath()) {
		t.Error("the second launcher removed the running cluster's manifest")
	}
	cluster.Stop()
	settings := NewDefaultSettings(1)
	settings.Target = 5
	expectStartError(t, Options{Directory: directory, Settings: settings}, "target is 5, but the cluster was created with 8")
	expectStartError(t, Options{Directory: directory, GatewayCount: 2}, "gateways is 2")
	expectStartError(t, Options{Directory: directory, Peers: GeneratePeers(2)}, "omits peer-2")
	if hasFile(cluster.GetManifestPath()) {
		t.Error("the stale manifest was not removed")
	}
	after := startCluster(t, Options{Directory: directory, Peers: GeneratePeers(4)}).Manifest()
	if after.Token != before.Token || !slices.Equal(after.Gateways, before.Gateways) || len(after.Nodes) != len(before.Nodes)+1 {
		t.Errorf("manifest changed from %+v to %+v", before, after)
	}
}

func TestStartFailsEarly(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	expectStartError(t, Options{Directory: t.TempDir(), BasePort: listener.Addr().(*net.TCPAddr).Port}, "address already in use")
	for name, expectedText := range map[string]string{failingPeerName: "injected failure", "../outside": "has name", "gateway-0": "two nodes"} {
		expectStartError(t, Options{Directory: t.TempDir(), Peers: []PeerOptions{{Spec: &wire.PeerSpec{Name: name}}}}, expectedText)
	}
}

func TestStartWithTooFewGroupsForUploads(t *testing.T) {
	startCluster(t, Options{Directory: t.TempDir(), Peers: GeneratePeers(2)})
}

func TestNodesDieWithLauncher(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	directory := t.TempDir()
	launcher := exec.Command(os.Args[0], "launcher", "--directory="+directory)
	testutil.RequireNoError(t, launcher.Start())
	defer func() { _ = launcher.Process.Kill(); _ = launcher.Wait() }()
	testutil.WaitUntil(t, "the manifest exists", func() bool { return hasFile(directory, ManifestFileName) })
	manifest, err := LoadManifest(filepath.Join(directory, ManifestFileName))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, launcher.Process.Signal(syscall.SIGKILL))
	for _, node := range manifest.Nodes {
		testutil.WaitUntil(t, node.Name+" exits", func() bool {
			status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
			return err != nil || strings.Contains(string(status), "(zombie)")
		})
	}
}

func TestGeneratePeersSpreadsGroups(t *testing.T) {
	peers := GeneratePeers(24)
	for index, peer := range peers[:len(peers)-2] {
		for _, other := range peers[index+1 : index+3] {
			if peer.Spec.Network == other.Spec.Network || peer.Spec.GetTimeZoneMinutes() == other.Spec.GetTimeZoneMinutes() {
				t.Errorf("peers %v and %v share a factor", peer.Spec, other.Spec)
			}
		}
	}
	if _, groupCount := countStartedPeers(peers[:12]); groupCount != 12 {
		t.Errorf("12 peers span %d groups; expected 12", groupCount)
	}
}
