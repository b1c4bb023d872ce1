// Package reference runs the archive's reference workload: full-size reads, players and uploads against a storage system
// whose peers are behind emulated home links and follow a churn trace.
//
// Every host of a run executes Run with the same options. Each starts the processes of its own role, and the first one
// directs the system and merges the measurements. README.md describes the method.
package reference

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A server's ports are these plus its index. Peers and other gateways connect to a gateway's link port.
	coordinatorPort, linkPort, httpPort, s3Port, metricsPort = 9000, 10000, 11000, 12000, 13000
	maxServerCount                                           = 1000
	hostGroupPort                                            = coordinatorPort - 1

	systemHoldfast, systemSeaweedFS = "holdfast", "seaweedfs"
)

// Options describes a run. The fields that JSON omits may differ between hosts.
type Options struct {
	// System is the system under test: holdfast or seaweedfs.
	System           string `json:"system"`
	MemberCount      int    `json:"members"`
	FileCount        int    `json:"files"`
	GatewayCount     int    `json:"gateways"`
	CoordinatorCount int    `json:"coordinators"`
	// GatewayCoreCount is the number of cores that a single host reserves for each gateway. With 0, all processes share all.
	GatewayCoreCount int `json:"gateway_cores"`
	// GatewayCoreList, if not empty, has the cores that the gateways take in turn. Several gateways may then share one.
	GatewayCoreList []int `json:"gateway_core_list,omitempty"`
	// Placement is placementDay or placementNoon.
	Placement string `json:"placement"`
	// CappedShare of the members have a monthly traffic cap.
	CappedShare float64 `json:"capped"`
	// HasLargePackets is homelink.Link.HasLargeMTU for every home. It is off because real links cost a gateway more. Turn it on if the
	// network between the hosts cannot carry small packets cheaply; see journal/gateway-scaling.md.
	HasLargePackets bool `json:"large_packets,omitempty"`
	// Uplinks is trace.UplinksTiered or trace.UplinksSlow.
	Uplinks  string         `json:"uplinks"`
	Seed     uint64         `json:"seed"`
	Phases   []Phase        `json:"phases"`
	Settings *wire.Settings `json:"settings"`
	// PreloadDelay lets new peers measure and report their uplinks before files are placed.
	PreloadDelay time.Duration `json:"preload_delay_ns"`
	// PeerFlags are added to every peer's command.
	PeerFlags []string `json:"peer_flags,omitempty"`
	// Hosts lists one host for each coordinator, one for each gateway, LoadHostCount that send requests, and then the
	// hosts of the peers. Without it, this host does everything.
	Hosts         []string `json:"hosts,omitempty"`
	LoadHostCount int      `json:"load_hosts"`
	// UsesLoopback replaces the emulated links by limits inside the peers, which need no privileges. It is for the demo.
	UsesLoopback bool `json:"loopback,omitempty"`
	portOffset   int
	// usesHTTPS describes the running gateways.
	usesHTTPS bool

	HostIndex  int    `json:"-"`
	Executable string `json:"-"`
	// Each of Directories, or the system's default, receives a temporary directory. The peers use them in turn. The first
	// has the servers' data, and the logs unless LogDirectory is set.
	Directories  []string     `json:"-"`
	LogDirectory string       `json:"-"`
	Logger       *slog.Logger `json:"-"`
}

// NewDefaultOptions returns the options of a final run, apart from its phases and hosts.
func NewDefaultOptions() Options {
	settings := wire.NewDefaultSettings()
	// With the default size, 10,000 files would have only 60 sets of holders.
	settings.MaxVolumeBytes = 16 << 20
	return Options{
		MemberCount: 300, FileCount: 10_000, GatewayCount: 8, CoordinatorCount: 3, LoadHostCount: 1, Uplinks: trace.UplinksTiered, Seed: 1, Settings: settings,
		System: systemHoldfast, PreloadDelay: 15 * time.Second, GatewayCoreCount: 1, Placement: placementDay,
	}
}

// Validate returns an error that names the first parameter that is out of range.
func (o *Options) Validate() error {
	switch {
	case o.System != systemHoldfast && o.System != systemSeaweedFS:
		return fmt.Errorf("system is %q; expected %q or %q", o.System, systemHoldfast, systemSeaweedFS)
	case o.isRival() && (o.CoordinatorCount != 1 || o.MemberCount > maxVolumeServerCount):
		return fmt.Errorf("coordinators is %d and members is %d; system %s needs 1 and at most %d", o.CoordinatorCount, o.MemberCount, o.System, maxVolumeServerCount)
	case o.isRival() && slices.ContainsFunc(o.Phases, func(p Phase) bool { return p.Client != clientPlain || p.GatewayExecutable != "" || p.HasRedirects }):
		return fmt.Errorf("a phase sets client, gateway-executable or redirects; system %s supports none of them", o.System)
	case o.isRival() && o.CappedShare > 0:
		return fmt.Errorf("capped is %v; system %s has no traffic caps", o.CappedShare, o.System)
	case !(o.CappedShare >= 0 && o.CappedShare <= 1):
		return fmt.Errorf("capped is %v; expected 0 to 1", o.CappedShare)
	case o.Placement != placementDay && o.Placement != placementNoon:
		return fmt.Errorf("placement is %q; expected %q or %q", o.Placement, placementDay, placementNoon)
	case o.GatewayCoreCount < 0 || o.GatewayCoreCount > maxServerCount:
		return fmt.Errorf("gateway-cores is %d; expected 0 to %d", o.GatewayCoreCount, maxServerCount)
	case len(o.GatewayCoreList) > 0 && (!o.IsSingleHost() || o.GatewayCoreCount == 0 || len(o.GatewayCoreList)%o.GatewayCoreCount != 0):
		return fmt.Errorf("gateway-core-list has %d cores; expected a single host, and a multiple of gateway-cores, which is %d", len(o.GatewayCoreList), o.GatewayCoreCount)
	case o.MemberCount < 1:
		return fmt.Errorf("members is %d; expected at least 1", o.MemberCount)
	case o.FileCount < 1:
		return fmt.Errorf("files is %d; expected at least 1", o.FileCount)
	case o.GatewayCount < 1 || o.GatewayCount > maxServerCount:
		return fmt.Errorf("gateways is %d; expected 1 to %d", o.GatewayCount, maxServerCount)
	case o.CoordinatorCount < 1 || o.CoordinatorCount > maxServerCount:
		return fmt.Errorf("coordinators is %d; expected 1 to %d", o.CoordinatorCount, maxServerCount)
	case o.Uplinks != trace.UplinksTiered && o.Uplinks != trace.UplinksSlow:
		return fmt.Errorf("uplinks is %q; expected %q or %q", o.Uplinks, trace.UplinksTiered, trace.UplinksSlow)
	case len(o.Phases) == 0:
		return errors.New("there is no phase; expected at least one")
	case o.LoadHostCount < 1 || (o.IsSingleHost() && o.LoadHostCount > 1):
		return fmt.Errorf("load hosts is %d; expected 1, or more with a list of hosts", o.LoadHostCount)
	case !o.IsSingleHost() && len(o.Hosts) <= o.getFirstPeerHost():
		return fmt.Errorf("hosts has %d entries; expected %d for coordinators, gateways and load, and at least one for peers", len(o.Hosts), o.getFirstPeerHost())
	case o.HostIndex < 0 || o.HostIndex >= o.countHosts():
		return fmt.Errorf("host index is %d; expected 0 to %d", o.HostIndex, o.countHosts()-1)
	}
	return o.Settings.Validate()
}

// IsSingleHost reports whether this host has every role.
func (o *Options) IsSingleHost() bool { return len(o.Hosts) == 0 }

// GetDefaultCoordinatorCount returns the number of coordinators for the selected system. The rival has one master.
func (o *Options) GetDefaultCoordinatorCount() int {
	if o.isRival() {
		return 1
	}
	return NewDefaultOptions().CoordinatorCount
}

func (o *Options) isRival() bool { return o.System == systemSeaweedFS }

func (o *Options) countHosts() int { return max(len(o.Hosts), 1) }

func (o *Options) getFirstPeerHost() int {
	return o.CoordinatorCount + o.GatewayCount + o.LoadHostCount
}

func (o *Options) getAddress(hostIndex, port int) string {
	host := homelink.HostAddress
	if !o.IsSingleHost() {
		host = o.Hosts[hostIndex]
	} else if o.UsesLoopback {
		host = loopbackHost
	}
	return net.JoinHostPort(host, strconv.Itoa(port+o.portOffset))
}

func (o *Options) getCoordinatorAddress(index int) string {
	return o.getAddress(index, coordinatorPort+index)
}

func (o *Options) getGatewayAddress(index, basePort int) string {
	return o.getAddress(o.CoordinatorCount+index, basePort+index)
}

// getGatewayURL returns the scheme and the address of a running gateway's httpPort or s3Port.
func (o *Options) getGatewayURL(index, basePort int) *url.URL {
	scheme := "http"
	if o.usesHTTPS {
		scheme = "https"
	}
	return &url.URL{Scheme: scheme, Host: o.getGatewayAddress(index, basePort)}
}

// role is what a host or a process does.
type role string

const (
	roleCoordinator role = "coordinator"
	roleGateway     role = "gateway"
	roleLoad        role = "load"
	rolePeer        role = "peer"
)

// getSlice returns a host's part of a role, or false if it has none.
func (o *Options) getSlice(hostIndex int, r role) (partition.Slice, bool) {
	if o.IsSingleHost() {
		return partition.Slice{}, true
	}
	slice := map[role]partition.Slice{
		roleCoordinator: {Index: hostIndex, Count: o.CoordinatorCount},
		roleGateway:     {Index: hostIndex - o.CoordinatorCount, Count: o.GatewayCount},
		roleLoad:        {Index: hostIndex - o.CoordinatorCount - o.GatewayCount, Count: o.LoadHostCount},
		rolePeer:        {Index: hostIndex - o.getFirstPeerHost(), Count: len(o.Hosts) - o.getFirstPeerHost()},
	}[r]
	return slice, slice.Index >= 0 && slice.Index < slice.Count
}

// listLocalIndexes returns the indexes of this host's nodes among the totalCount of a role.
func (o *Options) listLocalIndexes(r role, totalCount int) (indexes []int) {
	slice, hasRole := o.getSlice(o.HostIndex, r)
	for index := slice.Index; hasRole && index < totalCount; index += slice.GetCount() {
		indexes = append(indexes, index)
	}
	return indexes
}
