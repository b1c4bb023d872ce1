// Package archiverun runs the main job on a generated archive at its true density, on one machine or on many.
//
// WritePlan creates a directory, of which every machine needs a copy. On each machine, Serve then runs the nodes that the plan
// gives it, and Measure does its part of a measurement. BuildReport combines the machines' output directories. Run does all of
// that on one machine. README.md says what is real and what is substituted.
package archiverun

import (
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/lab/bigcatalog"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const planVersion = 1

// The files of a plan's directory.
const (
	planFileName       = "plan.json"
	clusterFileName    = "cluster-file.json"
	holdersFileName    = "holders.gob"
	traceDirectoryName = "trace"
)

// The roles of nodes. The first three are commands of holdfast.
const (
	RoleCoordinator = "coordinator"
	RoleLogStore    = "log-store"
	RoleGateway     = "gateway"
	RolePeers       = "peers"
	RoleGenerator   = "generator"
)

var roles = []string{RoleCoordinator, RoleLogStore, RoleGateway, RolePeers, RoleGenerator}

// A server's ports are these offsets from Node.Port. The HTTP port has a gateway's API, and any server's metrics.
const (
	linkPort = iota
	httpPort
	debugPort
	portsPerNode
)

// Node is one server, one slice of the peers, or one slice of the load.
type Node struct {
	Role string `json:"role"`
	// Index counts within the role.
	Index int    `json:"index"`
	Host  string `json:"host"`
	Site  string `json:"site,omitempty"`
	Port  int    `json:"port"`
	// DiskBytes estimates what a server's replicas or logs take.
	DiskBytes int64 `json:"disk_bytes,omitempty"`
}

func (n Node) getName() string { return fmt.Sprintf("%s-%d", n.Role, n.Index) }

func (n Node) getAddress(portOffset int) string {
	return net.JoinHostPort(n.Host, strconv.Itoa(n.Port+portOffset))
}

func (n Node) getListenAddress(portOffset int) string {
	if address, err := netip.ParseAddr(n.Host); err == nil && address.IsLoopback() {
		return n.getAddress(portOffset)
	} else if n.Host = "0.0.0.0"; portOffset == debugPort {
		n.Host = "127.0.0.1"
	}
	return n.getAddress(portOffset)
}

func (n Node) getURL() string { return "http://" + n.getAddress(httpPort) }

// Budgets are the sizes of each server's memory and caches.
type Budgets struct {
	CoordinatorMemoryBytes int64 `json:"coordinator_memory_bytes"`
	GatewayMemoryBytes     int64 `json:"gateway_memory_bytes"`
	GatewayCacheBytes      int64 `json:"gateway_cache_bytes"`
	GatewayDiskCacheBytes  int64 `json:"gateway_disk_cache_bytes"`
}

// Parameters are the values that WritePlan takes unchanged.
type Parameters struct {
	// Scale is the fraction of the archive's files, volumes, peers and rates.
	Scale        float64 `json:"scale"`
	MeanFileSize int64   `json:"mean_file_size"`
	WarmupDays   float64 `json:"warmup_days"`
	// Hours is the longest churn, in trace time, and TimeScale the trace seconds in a real one.
	Hours     float64       `json:"hours"`
	TimeScale float64       `json:"time_scale"`
	PeerDelay time.Duration `json:"peer_delay_ns"`
	LostShare float64       `json:"lost_share"`
	Seed      uint64        `json:"seed"`
}

// Plan is the content of plan.json.
type Plan struct {
	Version int       `json:"version"`
	Created time.Time `json:"created"`
	Parameters
	Budgets
	FileCount       uint32 `json:"files"`
	VolumesPerShard uint32 `json:"volumes_per_shard"`
	// PeerCount includes the trace's former members.
	PeerCount       int            `json:"peers"`
	OnlinePeerCount int            `json:"peers_online_at_start"`
	MeanCopyCount   float64        `json:"mean_copies"`
	Settings        *wire.Settings `json:"settings"`
	Nodes           []Node         `json:"nodes"`

	directory   string
	clusterFile *identity.ClusterFile
}

// LoadPlan reads the directory that WritePlan has created.
func LoadPlan(directory string) (*Plan, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	p := &Plan{directory: directory}
	if err := readJSON(p.getPath(planFileName), p); err != nil {
		return nil, err
	}
	if p.Version != planVersion {
		return nil, fmt.Errorf("version of %s is %d; expected %d", p.getPath(planFileName), p.Version, planVersion)
	}
	p.clusterFile, err = identity.LoadClusterFile(p.getPath(clusterFileName))
	return p, err
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

func (p *Plan) getPath(name string) string { return filepath.Join(p.directory, name) }

// GetToken returns the bearer token of the cluster's credential.
func (p *Plan) GetToken() string {
	return identity.NewAuthority(p.clusterFile.Key).DeriveToken(bigcatalog.AccessKey)
}

func (p *Plan) getSizeScale() float64 { return float64(p.MeanFileSize) / archive.MeanFileSize }

func (p *Plan) listNodes(roles ...string) []Node {
	return slices.DeleteFunc(slices.Clone(p.Nodes), func(node Node) bool { return !slices.Contains(roles, node.Role) })
}

func (p *Plan) listHostNodes(host string) ([]Node, error) {
	nodes := slices.DeleteFunc(slices.Clone(p.Nodes), func(node Node) bool { return node.Host != host })
	if len(nodes) == 0 {
		return nil, fmt.Errorf("host is %q; expected one that has a node in %s", host, p.getPath(planFileName))
	}
	return nodes, nil
}

func (p *Plan) listLinkAddresses(role string) (addresses []string) {
	for _, node := range p.listNodes(role) {
		addresses = append(addresses, node.getAddress(linkPort))
	}
	return addresses
}

func (p *Plan) mapCoordinatorSites() map[string]string {
	sites := map[string]string{}
	for _, node := range p.listNodes(RoleCoordinator) {
		sites[node.getAddress(linkPort)] = node.Site
	}
	return sites
}

// ListGatewayURLs returns the base URLs of the HTTP API.
func (p *Plan) ListGatewayURLs() (urls []string) {
	for _, node := range p.listNodes(RoleGateway) {
		urls = append(urls, node.getURL())
	}
	return urls
}

func (p *Plan) getSlice(node Node) partition.Slice {
	return partition.Slice{Index: node.Index, Count: len(p.listNodes(node.Role))}
}

func (p *Plan) makeReplayOptions() replay.Options {
	options := replay.NewDefaultOptions()
	options.WarmupDays, options.Hours, options.TimeScale, options.Seed = p.WarmupDays, p.Hours, p.TimeScale, p.Seed
	options.UplinkScale, options.PeerDelay, options.Settings = p.getSizeScale(), p.PeerDelay, p.Settings
	options.Archive = &replay.Archive{LostShare: p.LostShare}
	return options
}
