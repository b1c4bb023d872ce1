package check

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/loopdisk"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	shortHeartbeatInterval = 700 * time.Millisecond
	uncachedGatewayIndex   = 1
	shardCount             = 2
	maxVolumeBytes         = 1 << 20
	readinessTimeout       = 30 * time.Second
	// Under observableDepartureTimeout a stopped peer certainly counts for longer than a return and its reconciliation take.
	observableDepartureTimeout = 16 * time.Second
	// portsPerCluster exceeds the ports of every configuration.
	portsPerCluster = 32
)

// configuration is the cluster that a run's seed selects.
type configuration struct {
	Settings
	peerCount, gatewayCount, coordinatorCount int
	heartbeatInterval                         time.Duration
	// firstScenarios are the ones for which the configuration exists. They run before the random ones.
	firstScenarios []scenario
}

// configurations mix the defaults with small limits and short departure timeouts, so that limit, expiry and rejoining occur.
var configurations = []configuration{
	{Settings{Target: 4, Spare: 1, Floor: 3, DepartureTimeout: 3 * time.Second}, 12, 2, 3, shortHeartbeatInterval, nil},
	{Settings{Target: 8, Spare: 4, Floor: 6, DepartureTimeout: 72 * time.Hour}, 18, 3, 3, shortHeartbeatInterval, nil},
	{Settings{Target: 3, Spare: 2, Floor: 3, DepartureTimeout: 2 * time.Second}, 12, 3, 3, shortHeartbeatInterval, nil},
	{Settings{Target: 3, Spare: 1, Floor: 3, DepartureTimeout: 72 * time.Hour}, 12, 2, 5, shortHeartbeatInterval, nil},
	{Settings{Target: 4, Spare: 2, Floor: 2, DepartureTimeout: 4 * time.Second}, 12, 2, 1, shortHeartbeatInterval, nil},
	{Settings{Target: 3, Spare: 3, Floor: 3, DepartureTimeout: 72 * time.Hour}, 12, 3, 3, wire.NewDefaultSettings().GetHeartbeatInterval(), []scenario{
		{faultLinkStall, targetPeerLink}, {faultLinkStall, targetAfterPartition}, {faultLinkStall, targetGatewayLink},
	}},
	{Settings{Target: 3, Spare: 1, Floor: 3, DepartureTimeout: 6 * time.Second}, 18, 2, 3, shortHeartbeatInterval, []scenario{
		{faultKill, targetPeers}, {faultKill, targetLateRejoin}, {faultKill, targetRejoin}, {faultKill, targetRejoin},
	}},
	{Settings{Target: 3, Spare: 0, Floor: 3, DepartureTimeout: observableDepartureTimeout}, 12, 2, 3, shortHeartbeatInterval, []scenario{{faultKill, targetSoleRejoin}}},
	{Settings{Target: 6, Spare: 2, Floor: 4, DepartureTimeout: 2 * time.Second}, 12, 3, 5, shortHeartbeatInterval, nil},
}

// testbed is a local cluster with proxies in front of its servers and samplers on its peers' disks.
type testbed struct {
	*localcluster.Cluster
	configuration
	options  *Options
	recorder *Recorder
	network  *network
	workload *Workload
	// faultsEnd is when the last fault ended.
	faultsEnd Time

	// The maps and slices do not change after startTestbed, except that a procedure may replace a coordinator.
	nodes                         map[string]localcluster.Node
	disks                         map[string]loopdisk.Disk
	samplers                      map[string]*Sampler
	labels                        map[string]Peer
	peers, gateways, coordinators []string
	// spareCoordinator is stopped, has an empty disk, and is no member.
	spareCoordinator string

	// isServerDiskSuspect is set from a fault of a server's disk until every log is refilled. The catalog does not survive
	// such faults among both coordinators and log stores, so they happen one at a time.
	isServerDiskSuspect atomic.Bool
	// wipedGateways has the names of the gateways that this fault has given an empty disk.
	wipedGateways       sync.Map
	peersWithReadErrors sync.Map
}

func startTestbed(ctx context.Context, options *Options, selected configuration, directory string, basePort int, recorder *Recorder) (*testbed, error) {
	t := &testbed{
		configuration: selected, options: options, recorder: recorder,
		nodes: map[string]localcluster.Node{}, disks: map[string]loopdisk.Disk{}, samplers: map[string]*Sampler{}, labels: map[string]Peer{},
	}
	t.network = newNetwork(t.listProcesses, recorder.recordFault)
	settings := localcluster.NewDefaultSettings(t.coordinatorCount)
	clusterSiteCount := 0
	if options.HasSites {
		clusterSiteCount, t.coordinatorCount, t.gatewayCount = siteCount, siteServerCount, siteServerCount
		settings.ReplicaCount, t.Sites = siteReplicaCount, map[string]string{}
	}
	t.Quorum = int(settings.ReplicaCount)/2 + 1
	settings.Target, settings.Spare, settings.Floor = uint32(t.Target), uint32(t.Spare), uint32(t.Floor)
	settings.DepartureTimeoutMs, settings.HeartbeatIntervalMs = t.DepartureTimeout.Milliseconds(), t.heartbeatInterval.Milliseconds()
	settings.ShardCount, settings.MaxVolumeBytes = shardCount, maxVolumeBytes
	// Six churn groups of several peers each, so that three peers are not always three groups.
	peers := localcluster.GeneratePeers(t.peerCount)
	for index, peer := range peers {
		peer.Spec.TimeZoneMinutes, peer.Spec.Network = proto.Int32(int32(index%3*300)), fmt.Sprint("isp-", index%2)
		peer.Spec.UplinkBytesPerSecond = options.MinUplink << (index * 3 / len(peers))
		t.labels[peer.Spec.Name] = Peer{TimeZone: fmt.Sprint(index % 3 * 5), Network: peer.Spec.Network}
	}
	spareCount := 0
	if options.script == nil && !options.HasSites && slices.ContainsFunc(listScenarios(options), func(s scenario) bool { return s.kind == faultMembership }) {
		spareCount = 1
	}
	var setupErr error
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Directory: directory, Executable: options.Executable, Settings: settings, Peers: peers,
		GatewayCount: t.gatewayCount, CoordinatorCount: t.coordinatorCount + spareCount, SiteCount: clusterSiteCount, BasePort: basePort,
		EditNode: func(node *localcluster.Node) {
			if setupErr == nil {
				if setupErr = t.prepareNode(node); setupErr != nil {
					cancel()
				}
			}
		},
	})
	if err != nil {
		return nil, errors.Join(setupErr, err, t.releaseResources())
	}
	recorder.record(func(h *History) { h.Settings = &t.Settings })
	if t.Cluster = cluster; spareCount > 0 {
		if err := t.removeSpareCoordinator(ctx); err != nil {
			return nil, errors.Join(err, t.stop())
		}
	}
	return t, nil
}

// prepareNode moves a node's data below its own disk, and a server's listener behind a proxy.
func (t *testbed) prepareNode(node *localcluster.Node) error {
	if t.options.UsesLoopDisks {
		// The launcher refuses a new cluster whose nodes directory is not empty.
		disk := loopdisk.Disk{MountPoint: filepath.Join(filepath.Dir(filepath.Dir(node.DataDirectory)), "disks", node.Name)}
		if err := disk.Create(); err != nil {
			return err
		}
		t.disks[node.Name], node.DataDirectory = disk, filepath.Join(disk.MountPoint, "data")
		node.Command = append(node.Command, "--data-directory="+node.DataDirectory)
	}
	if address := getFlag(*node, "--link-address="); address != "" {
		listenAddress := strings.Replace(address, "127.0.0.1", "127.0.0.2", 1)
		node.Command = append(node.Command, "--link-address="+listenAddress, "--advertise-address="+address)
		if err := t.network.startProxy(node.Name, address, listenAddress); err != nil {
			return err
		}
	}
	switch node.Role {
	case localcluster.RolePeer:
		t.peers = append(t.peers, node.Name)
		t.samplers[node.Name] = NewSampler(t.recorder, node.Name, t.labels[node.Name], node.DataDirectory)
	case localcluster.RoleGateway:
		if t.gateways = append(t.gateways, node.Name); len(t.gateways)-1 == uncachedGatewayIndex {
			node.Command = append(node.Command, "--cache-bytes=0")
		} else if t.options.HasMedia {
			node.Command = append(node.Command, "--cache-bytes=2MiB", "--disk-cache-bytes=16MiB")
		}
	default:
		t.coordinators = append(t.coordinators, node.Name)
		node.Command = append(node.Command, "--log-level=debug")
	}
	if t.nodes[node.Name] = *node; node.Site != "" {
		t.Sites[node.Name] = node.Site
	}
	return nil
}

func getFlag(node localcluster.Node, prefix string) string {
	for _, argument := range node.Command {
		if value, ok := strings.CutPrefix(argument, prefix); ok {
			return value
		}
	}
	return ""
}

func (t *testbed) stop() error {
	t.Stop()
	return t.releaseResources()
}

func (t *testbed) releaseResources() (err error) {
	t.network.close()
	for _, disk := range t.disks {
		err = errors.Join(err, disk.Unmount())
	}
	return err
}

func (t *testbed) listProcesses() map[int]string {
	processes := map[int]string{}
	for _, node := range t.Manifest().Nodes {
		if node.PID != 0 {
			processes[node.PID] = node.Name
		}
	}
	return processes
}

// lockDisk keeps the node's sampler, if it has one, off the disk until the returned function is called.
func (t *testbed) lockDisk(name string) func() {
	sampler := t.samplers[name]
	if sampler == nil {
		return func() {}
	}
	sampler.mutex.Lock()
	sampler.inspector = pack.Inspector{}
	return sync.OnceFunc(sampler.mutex.Unlock)
}

// replaceDisk kills a node and replaces its data with the source directory's, or with nothing if source is empty.
func (t *testbed) replaceDisk(name, source string) error {
	defer t.lockDisk(name)()
	if source == "" && slices.Contains(t.gateways, name) {
		t.wipedGateways.Store(name, true)
	}
	if err := t.WipeNode(name); err != nil || source == "" {
		return err
	}
	return t.copyDirectory(t.nodes[name].DataDirectory, source)
}

func (t *testbed) copyDirectory(destination, source string) error {
	if err := os.CopyFS(destination, os.DirFS(source)); err != nil || !t.options.UsesLoopDisks {
		return err
	}
	return runProgram("sync", "--file-system", destination)
}

func runProgram(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, arguments, err, output)
	}
	return nil
}

func fetchText(url string) (string, bool) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	body, err := httpfetch.FetchBody(ctx, url)
	return string(body), err == nil
}

// countGroups returns the number of a coordinator's Raft groups whose series start with prefix and have the value.
func (t *testbed) countGroups(coordinator, prefix, value string) (count int) {
	text, _ := fetchText("http://" + getFlag(t.nodes[coordinator], "--metrics-address=") + "/metrics")
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, prefix) && strings.HasSuffix(line, " "+value+"\n") {
			count++
		}
	}
	return count
}

// findLeader returns a coordinator that leads a shard, or the first one during an election.
func (t *testbed) findLeader(groupID uint32) string {
	ctx, cancel := context.WithTimeout(context.Background(), readinessTimeout)
	defer cancel()
	name, _ := t.FindLeader(ctx, groupID) // The name is empty after an error.
	return cmp.Or(name, t.coordinators[0])
}

func (t *testbed) areReplicasRecovered() bool {
	return !slices.ContainsFunc(t.coordinators, func(name string) bool {
		return t.countGroups(name, "holdfast_raft_recovering{", "0") < shardCount+1
	})
}

// areLogsRefilled reports whether every replica may vote, and every group has a current log at each gateway.
func (t *testbed) areLogsRefilled(ctx context.Context) bool {
	var log client.CatalogLog
	output, err := t.newCommand(ctx, []string{"log-stores", "list"}).Output()
	return err == nil && json.Unmarshal(output, &log) == nil && log.State == client.LogHealthy && t.areReplicasRecovered() &&
		!slices.ContainsFunc(log.Groups, func(group client.LogGroup) bool { return len(group.Copies) != len(t.gateways) })
}

// ensureRunning starts a node that has no process, and waits until a gateway answers, even if it is not ready.
func (t *testbed) ensureRunning(ctx context.Context, name string) error {
	if !t.IsNodeRunning(name) {
		if err := t.StartNode(name); err != nil {
			return err
		}
	}
	if address := getFlag(t.nodes[name], "--http-address="); address != "" {
		waitUntil(ctx, readinessTimeout, func() bool {
			_, _, err := t.workload.sendHTTPRequest(http.MethodGet, "http://"+address+"/healthz", "", nil) //nolint:bodyclose // sendHTTPRequest closes it.
			return err == nil
		})
	}
	return nil
}
