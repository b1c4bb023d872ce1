package localcluster

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// DefaultPeerCount is the number of peers of a new cluster whose Options.Peers is nil.
	DefaultPeerCount = 24
	// DefaultBasePort is the first port of a cluster started from the command line.
	DefaultBasePort = 7400
	// NoGatewayCache is the value of Options.GatewayCacheBytes that disables the cache.
	NoGatewayCache = -1

	defaultHeartbeatInterval = time.Second
	generatedQuotaBytes      = 50e9
)

// Options describes a cluster. When Directory already holds one, a zero or nil BasePort, GatewayCount,
// CoordinatorCount, Peers or Settings takes the stored value. Any other value must equal the stored one, except that
// Peers may add peers.
type Options struct {
	Directory string
	// Executable is the holdfast program. The default is the result of FindExecutable.
	Executable string
	// BasePort is the first of the cluster's consecutive ports. Zero selects free ports.
	BasePort int
	// GatewayHost, if set, replaces 127.0.0.1 in the gateways' link addresses, so that they seem to share no host with the coordinators.
	GatewayHost string
	// GatewayCount and CoordinatorCount default to 1.
	GatewayCount     int
	CoordinatorCount int
	// SiteCount, unless it is zero, divides the servers of each role into the sites site-0, site-1 and so on. It may differ
	// from the stored value.
	SiteCount int
	Peers     []PeerOptions
	// Settings defaults to the result of NewDefaultSettings.
	Settings *wire.Settings
	// GatewayCacheBytes is the size of each gateway's cache. Zero is the gateway's default; NoGatewayCache
	// disables the cache. It is not stored.
	GatewayCacheBytes int64
	// GatewayDiskCacheBytes is the same for the disk cache. Zero follows NoGatewayCache in GatewayCacheBytes.
	GatewayDiskCacheBytes int64
	// ServerMemoryBytes, if not zero, is the --memory-bytes of each gateway and coordinator. It is not stored.
	ServerMemoryBytes int64
	// PublicRead allows file reads without a token. It is not stored.
	PublicRead bool
	// PeerDelay is added to each round trip between a gateway and a peer. It is not stored. Gateways apply it, because
	// it would wake an idle peer twice for each request. The peers of StartPeers apply it themselves.
	PeerDelay time.Duration
	// IgnoresDiskSize lets the peers declare quotas above the size of this machine's disk.
	IgnoresDiskSize bool
	// SizeScale is gateway.Config.SizeScale. It is not stored.
	SizeScale float64
	// EditNode, if set, may change each node's Command and DataDirectory before any node starts.
	EditNode func(*Node)
	// StartPeer, if set, runs each peer in place of its Command.
	StartPeer func(PeerStart) (Process, error)
	// StartsNoNode leaves every node of an existing cluster to StartNode.
	StartsNoNode bool
	// BeforePeers, if set, runs when the servers are up and no peer has started.
	BeforePeers func(context.Context, *Cluster) error
	// Logger receives progress and unexpected exits of nodes. Nil discards them.
	Logger *slog.Logger
}

// PeerOptions describes one peer. Spec.Name is its node name.
type PeerOptions struct {
	Spec *wire.PeerSpec
	// Stopped peers are not started by Start.
	Stopped bool
}

// NewDefaultSettings returns the settings of a local cluster: a trial with the production defaults and faster heartbeats.
func NewDefaultSettings(coordinatorCount int) *wire.Settings {
	settings := wire.NewDefaultSettings()
	settings.IsTrial = new(true)
	settings.ReplicaCount = wire.ChooseReplicaCount(coordinatorCount)
	settings.HeartbeatIntervalMs = defaultHeartbeatInterval.Milliseconds()
	return settings
}

// GeneratePeers returns count peers with unlimited uplinks, spread over four time zones and three networks. Any three
// consecutive peers differ in both, and any twelve cover every combination.
func GeneratePeers(count int) []PeerOptions {
	timeZoneHours := []int32{-8, -3, 1, 8}
	networks := []string{"isp-a", "isp-b", "isp-c"}
	peers := make([]PeerOptions, count)
	for index := range peers {
		peers[index].Spec = &wire.PeerSpec{
			Name:            fmt.Sprintf("%s-%d", RolePeer, index),
			TimeZoneMinutes: proto.Int32(60 * timeZoneHours[index%len(timeZoneHours)]),
			Network:         networks[index%len(networks)],
			QuotaBytes:      generatedQuotaBytes,
		}
	}
	return peers
}

// FindExecutable returns the path of the holdfast program beside the running one, or else on PATH.
func FindExecutable() (string, error) {
	name := "holdfast"
	if runtime.GOOS == "windows" {
		name += ".exe"
	}
	ownPath, err := os.Executable()
	if err != nil {
		return "", fmt.Errorf("find the running program: %w", err)
	}
	directory := filepath.Dir(ownPath)
	for _, candidate := range []string{filepath.Join(directory, name), name} {
		if path, err := exec.LookPath(candidate); err == nil {
			return filepath.Abs(path)
		}
	}
	return "", fmt.Errorf("%s is neither in %s nor on PATH; build it with 'make build'", name, directory)
}
