package localcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// LayoutFileName is the name of the file that keeps a cluster's ports, settings and peers across runs.
	LayoutFileName = "layout.json"
	layoutVersion  = 1

	maxServerCountByRole = 1000
	loopbackHost         = "127.0.0.1"
)

// layout is what a cluster keeps across runs.
//
// With G gateways and C coordinators, the offsets from BasePort are: 2i for gateway i's HTTP, 2i+1 for its S3, 2G+i
// for its link, 3G+j for coordinator j's link, and 3G+C+j for its metrics.
type layout struct {
	Version          int              `json:"version"`
	BasePort         int              `json:"base_port"`
	GatewayCount     int              `json:"gateway_count"`
	CoordinatorCount int              `json:"coordinator_count"`
	SiteCount        int              `json:"site_count,omitempty"`
	GatewayHost      string           `json:"gateway_host,omitempty"`
	AccessKey        string           `json:"access_key"`
	Settings         *wire.Settings   `json:"settings"`
	Peers            []*wire.PeerSpec `json:"peers"`
}

// LoadOptions returns the options of the cluster stored in directory. found is false when there is none.
func LoadOptions(directory string) (options Options, found bool, err error) {
	stored, err := loadLayout(directory)
	if stored == nil {
		return Options{Directory: directory}, false, err
	}
	return Options{
		Directory: directory, BasePort: stored.BasePort, GatewayCount: stored.GatewayCount,
		CoordinatorCount: stored.CoordinatorCount, SiteCount: stored.SiteCount, Settings: stored.Settings, Peers: stored.listPeerOptions(),
	}, true, nil
}

// loadLayout returns nil when directory holds no cluster.
func loadLayout(directory string) (*layout, error) {
	path := filepath.Join(directory, LayoutFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	stored := &layout{}
	if err := json.Unmarshal(data, stored); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if stored.Version != layoutVersion {
		return nil, fmt.Errorf("%s has version %d; expected %d", path, stored.Version, layoutVersion)
	}
	if err := stored.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return stored, nil
}

func (l *layout) save(directory string) error {
	return fsutil.WriteJSONAtomic(filepath.Join(directory, LayoutFileName), l)
}

// resolveLayout fills the defaults of options, and checks them against the stored cluster.
func resolveLayout(options *Options) (*layout, error) {
	stored, err := loadLayout(options.Directory)
	if err != nil {
		return nil, err
	}
	defaults := stored
	if stored == nil {
		defaults = &layout{GatewayCount: 1, CoordinatorCount: 1, AccessKey: identity.NewAccessKey(),
			Settings: NewDefaultSettings(options.CoordinatorCount)}
		if options.Peers == nil {
			options.Peers = GeneratePeers(DefaultPeerCount)
		}
	} else if options.Peers == nil {
		options.Peers = stored.listPeerOptions()
	}
	result := &layout{
		Version:          layoutVersion,
		BasePort:         cmp.Or(options.BasePort, defaults.BasePort),
		GatewayCount:     cmp.Or(options.GatewayCount, defaults.GatewayCount),
		CoordinatorCount: cmp.Or(options.CoordinatorCount, defaults.CoordinatorCount),
		SiteCount:        cmp.Or(options.SiteCount, defaults.SiteCount),
		GatewayHost:      cmp.Or(options.GatewayHost, defaults.GatewayHost),
		AccessKey:        defaults.AccessKey,
		Settings:         cmp.Or(options.Settings, defaults.Settings),
	}
	if result.Settings.IsTrial == nil {
		result.Settings = proto.CloneOf(result.Settings)
		result.Settings.IsTrial = new(true)
	}
	for _, peer := range options.Peers {
		result.Peers = append(result.Peers, peer.Spec)
	}
	if stored != nil {
		if err := result.checkCompatibility(stored); err != nil {
			return nil, fmt.Errorf("%w: %w; omit the setting, or use a directory other than %s", ErrConflict, err, options.Directory)
		}
	}
	if err := result.validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	return result, nil
}

func (l *layout) listPeerOptions() []PeerOptions {
	peers := make([]PeerOptions, len(l.Peers))
	for index, spec := range l.Peers {
		peers[index].Spec = spec
	}
	return peers
}

func (l *layout) validate() error {
	switch {
	case l.GatewayCount < 1 || l.GatewayCount > maxServerCountByRole:
		return fmt.Errorf("gateways is %d; expected 1 to %d", l.GatewayCount, maxServerCountByRole)
	case l.CoordinatorCount < 1 || l.CoordinatorCount > maxServerCountByRole:
		return fmt.Errorf("coordinators is %d; expected 1 to %d", l.CoordinatorCount, maxServerCountByRole)
	case l.SiteCount < 0 || l.SiteCount > max(l.GatewayCount, l.CoordinatorCount):
		return fmt.Errorf("sites is %d; expected at most the %d gateways or the %d coordinators", l.SiteCount, l.GatewayCount, l.CoordinatorCount)
	case l.BasePort < 0 || l.BasePort > math.MaxUint16+1-l.countPorts():
		return fmt.Errorf("base port is %d; expected 0 to %d", l.BasePort, math.MaxUint16+1-l.countPorts())
	case int(l.Settings.GetReplicaCount()) > l.CoordinatorCount:
		return fmt.Errorf("replicas is %d; expected at most the %d coordinators", l.Settings.GetReplicaCount(), l.CoordinatorCount)
	}
	return l.Settings.Validate()
}

func (l *layout) checkCompatibility(stored *layout) error {
	for _, field := range []struct {
		name              string
		requested, stored any
	}{
		{"base port", l.BasePort, stored.BasePort},
		{"gateway host", l.GatewayHost, stored.GatewayHost},
		{"gateways", l.GatewayCount, stored.GatewayCount},
		{"coordinators", l.CoordinatorCount, stored.CoordinatorCount},
		{"shards", l.Settings.ShardCount, stored.Settings.ShardCount},
		{"replicas", l.Settings.ReplicaCount, stored.Settings.ReplicaCount},
		{"target", l.Settings.Target, stored.Settings.Target},
		{"spare", l.Settings.Spare, stored.Settings.Spare},
		{"floor", l.Settings.Floor, stored.Settings.Floor},
		{"departure timeout", l.Settings.GetDepartureTimeout(), stored.Settings.GetDepartureTimeout()},
		{"heartbeat interval", l.Settings.GetHeartbeatInterval(), stored.Settings.GetHeartbeatInterval()},
		{"maximum volume size", l.Settings.MaxVolumeBytes, stored.Settings.MaxVolumeBytes},
		{"retention", l.Settings.GetRetention(), stored.Settings.GetRetention()},
		{"policy", strconv.Quote(l.Settings.Policy), strconv.Quote(stored.Settings.Policy)},
	} {
		if field.requested != field.stored {
			return fmt.Errorf("%s is %v, but the cluster was created with %v", field.name, field.requested, field.stored)
		}
	}
	names := make(map[string]bool, len(l.Peers))
	for _, spec := range l.Peers {
		names[spec.GetName()] = true
	}
	for _, spec := range stored.Peers {
		if !names[spec.GetName()] {
			return fmt.Errorf("peers is %d and omits %s, but the cluster has %d and peers can only be added",
				len(l.Peers), spec.GetName(), len(stored.Peers))
		}
	}
	return nil
}

// getSite returns the site of the server at index among the serverCount of its role, or "" in a cluster without sites. The
// first sites get the remainder.
func (l *layout) getSite(index, serverCount int) string {
	for siteIndex := range l.SiteCount {
		if index -= (serverCount + l.SiteCount - 1 - siteIndex) / l.SiteCount; index < 0 {
			return fmt.Sprint("site-", siteIndex)
		}
	}
	return ""
}

func (l *layout) countPorts() int { return 3*l.GatewayCount + 2*l.CoordinatorCount }

func (l *layout) getAddress(portOffset int) string {
	return net.JoinHostPort(loopbackHost, strconv.Itoa(l.BasePort+portOffset))
}

func (l *layout) listAddresses(firstOffset, count, stride int) []string {
	addresses := make([]string, count)
	for index := range addresses {
		addresses[index] = l.getAddress(firstOffset + index*stride)
	}
	return addresses
}

func (l *layout) listHTTPAddresses() []string { return l.listAddresses(0, l.GatewayCount, 2) }

func (l *layout) listS3Addresses() []string { return l.listAddresses(1, l.GatewayCount, 2) }

func (l *layout) listGatewayAddresses() []string {
	addresses := make([]string, l.GatewayCount)
	for index := range addresses {
		addresses[index] = net.JoinHostPort(cmp.Or(l.GatewayHost, loopbackHost), strconv.Itoa(l.BasePort+2*l.GatewayCount+index))
	}
	return addresses
}

func (l *layout) listCoordinatorAddresses() []string {
	return l.listAddresses(3*l.GatewayCount, l.CoordinatorCount, 1)
}

func (l *layout) listMetricsAddresses() []string {
	return l.listAddresses(3*l.GatewayCount+l.CoordinatorCount, l.CoordinatorCount, 1)
}
