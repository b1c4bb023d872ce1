package archiverun

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/gatewayd"
	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/lab/computed"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/lab/summary"
	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The whole archive, and the servers whose budgets are scaled.
const (
	wholeFileCount, wholeVolumeCount, wholePeerCount = 200_000_000, 1_200_000, 30_000
	wholeReadRate, wholeUploadRate, wholeDeleteRate  = 40_000, 167, 10
	wholeCoordinatorCount, wholeGatewayCount         = 6, 8
	wholeMemoryBytes, wholeDiskCacheBytes            = 16 << 30, 16 << 30
	// replicaCount is also the number of gateways that index each shard.
	replicaCount = 3
)

const (
	minScale, maxScale = 1e-5, 10
	// Below these values, a run would show the effects of a tiny cluster and not those of density.
	minPeerCount, minShardCount = 100, 3
	minMemoryBytes              = 512 << 20
	// minMeanFileSize keeps the smallest scaled quota above 10 MB.
	minMeanFileSize, maxMeanFileSize = 1 << 10, 64 << 10
)

// PlanOptions describes a plan.
type PlanOptions struct {
	Parameters
	// Budgets has zero for each size that follows from the scale.
	Budgets
	// TraceDirectory is empty for a generated trace.
	TraceDirectory string
	// Settings has zero for a shard count or a volume size that follows from the scale.
	Settings *wire.Settings
	// Hosts has each role's machines, as HOST or HOST@SITE. A machine may have several servers.
	Hosts map[string][]string
	// BasePort is the first port on each machine.
	BasePort int
	Logger   *slog.Logger
}

// NewPlanOptions returns the defaults for the whole archive, without hosts.
func NewPlanOptions() PlanOptions {
	settings := wire.NewArchiveSettings()
	settings.IsTrial, settings.ShardCount, settings.MaxVolumeBytes, settings.ReplicaCount = new(true), 0, 0, 0
	return PlanOptions{
		// At 10,000 uploads a minute, the files arrive in the 14 days before the window, which starts on a Monday at 20:00.
		Parameters: Parameters{
			Scale: 1, MeanFileSize: 8 << 10, WarmupDays: 14.8334, Hours: 48, TimeScale: 60, PeerDelay: 40 * time.Millisecond,
			LostShare: 0.3, Seed: 1,
		},
		Settings: settings, Hosts: map[string][]string{}, BasePort: 7400,
	}
}

// Validate returns an error that names the first parameter that is out of range.
func (o *PlanOptions) Validate() error {
	_, err := o.buildPlan()
	return err
}

// buildPlan returns a plan without the values that depend on the trace.
func (o *PlanOptions) buildPlan() (*Plan, error) {
	switch {
	case !(o.Scale >= minScale && o.Scale <= maxScale):
		return nil, fmt.Errorf("scale is %v; expected %v to %v", o.Scale, minScale, maxScale)
	case o.MeanFileSize < minMeanFileSize || o.MeanFileSize > maxMeanFileSize:
		return nil, fmt.Errorf("mean file size is %d; expected %d to %d", o.MeanFileSize, minMeanFileSize, maxMeanFileSize)
	case !(o.WarmupDays >= 1) || !(o.Hours > 0):
		return nil, fmt.Errorf("warm-up days is %v and hours is %v; expected at least 1, and more than 0", o.WarmupDays, o.Hours)
	case !(o.LostShare >= 0 && o.LostShare <= 1):
		return nil, fmt.Errorf("lost share is %v; expected 0 to 1", o.LostShare)
	}
	p := &Plan{Version: planVersion, Created: time.Now().UTC().Truncate(time.Second), Parameters: o.Parameters, Budgets: o.Budgets}
	if err := p.addNodes(o.Hosts, o.BasePort); err != nil {
		return nil, err
	}
	settings := proto.CloneOf(o.Settings)
	scaledShardCount := uint32(math.Ceil(float64(wire.NewArchiveSettings().ShardCount) * min(o.Scale, 1)))
	settings.ShardCount = cmp.Or(settings.ShardCount, max(scaledShardCount, minShardCount))
	settings.ReplicaCount = cmp.Or(settings.ReplicaCount, min(wire.ChooseReplicaCount(len(o.Hosts[RoleCoordinator])), replicaCount))
	settings.MaxVolumeBytes = cmp.Or(settings.MaxVolumeBytes, replay.ScaleVolumeBytes(o.MeanFileSize))
	p.Settings, p.FileCount = settings, uint32(math.Round(wholeFileCount*o.Scale))
	p.VolumesPerShard = uint32(math.Ceil(wholeVolumeCount * o.Scale / float64(settings.ShardCount)))
	p.scaleBudgets()
	replayOptions := p.makeReplayOptions()
	replayOptions.Archive = nil
	if err := replayOptions.Validate(); err != nil {
		return nil, err
	}
	return p, p.estimateDisks()
}

func (p *Plan) addNodes(hostsByRole map[string][]string, basePort int) error {
	nodeCounts := map[string]int{}
	for _, role := range roles {
		if len(hostsByRole[role]) == 0 && role != RoleLogStore {
			return fmt.Errorf("the role %s has no host; expected at least 1", role)
		}
		for index, text := range hostsByRole[role] {
			host, site, _ := strings.Cut(text, "@")
			node := Node{Role: role, Index: index, Host: host, Site: site, Port: basePort + portsPerNode*nodeCounts[host]}
			switch isRepeated := slices.ContainsFunc(p.listNodes(role), func(other Node) bool { return other.Host == host }); {
			case host == "" || strings.ContainsAny(host, ":/ "):
				return fmt.Errorf("host of %s is %q; expected HOST or HOST@SITE", node.getName(), text)
			case wire.ValidateSite(site) != nil:
				return fmt.Errorf("%s: %w", node.getName(), wire.ValidateSite(site))
			case isRepeated && (role == RolePeers || role == RoleGenerator):
				return fmt.Errorf("host %s has the role %s twice; expected it at most once", host, role)
			case basePort < 1 || node.Port+portsPerNode > math.MaxUint16:
				return fmt.Errorf("base port is %d; expected room for %d ports for each node", basePort, portsPerNode)
			}
			nodeCounts[host]++
			p.Nodes = append(p.Nodes, node)
		}
	}
	return nil
}

// scaleBudgets gives each server as much memory for each of its records as the whole archive's servers have, and the caches
// the same share of the stored bytes.
func (p *Plan) scaleBudgets() {
	coordinatorCount, gatewayCount := float64(len(p.listNodes(RoleCoordinator))), float64(len(p.listNodes(RoleGateway)))
	scaleMemory := func(recordShare, wholeServerCount float64) int64 {
		return max(int64(wholeMemoryBytes*p.Scale*min(recordShare, 1)*wholeServerCount/replicaCount), minMemoryBytes)
	}
	p.CoordinatorMemoryBytes = cmp.Or(p.CoordinatorMemoryBytes, scaleMemory(float64(p.Settings.ReplicaCount)/coordinatorCount, wholeCoordinatorCount))
	p.GatewayMemoryBytes = cmp.Or(p.GatewayMemoryBytes, scaleMemory(replicaCount/gatewayCount, wholeGatewayCount))
	cacheScale := p.Scale * p.getSizeScale() * wholeGatewayCount / gatewayCount
	p.GatewayCacheBytes = cmp.Or(p.GatewayCacheBytes, int64(wholeMemoryBytes/gatewayd.CacheDivisor*cacheScale))
	p.GatewayDiskCacheBytes = cmp.Or(p.GatewayDiskCacheBytes, int64(wholeDiskCacheBytes*cacheScale))
}

// WritePlan creates directory with a new cluster key, the trace, and the holders that the policy chooses during its warm-up.
func WritePlan(ctx context.Context, directory string, options PlanOptions) (*Plan, error) {
	p, err := options.buildPlan()
	if err != nil {
		return nil, err
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return nil, fmt.Errorf("directory %s is not empty; a plan needs a new one", directory)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	p.directory = directory
	host, diskBytes := p.findFullestHost()
	options.Logger.Info("the fullest machine needs this disk space", "host", host, "size", humanize.Bytes(uint64(diskBytes)))
	if err := p.writeTrace(options.TraceDirectory); err != nil {
		return nil, err
	}
	warmup, err := p.loadWarmup()
	if err != nil {
		return nil, err
	}
	p.PeerCount, p.OnlinePeerCount = len(warmup.Peers), warmup.OnlineCount
	options.Logger.Info("placing volumes", "volumes", p.countVolumes(), "peers", p.PeerCount)
	holders, err := placeVolumes(ctx, p, warmup.Peers)
	if err != nil {
		return nil, err
	}
	for _, peerIndexes := range slices.Concat(holders...) {
		p.MeanCopyCount += float64(len(peerIndexes)) / float64(p.countVolumes())
	}
	var encodedHolders bytes.Buffer
	clusterFile := &identity.ClusterFile{Key: crypt.NewKey(), Initialized: true, CoordinatorAddresses: p.listLinkAddresses(RoleCoordinator)}
	err = errors.Join(
		gob.NewEncoder(&encodedHolders).Encode(holders), os.WriteFile(p.getPath(holdersFileName), encodedHolders.Bytes(), 0o600),
		clusterFile.Save(p.getPath(clusterFileName)), fsutil.WriteJSONAtomic(p.getPath(planFileName), p),
	)
	if err != nil {
		return nil, err
	}
	return LoadPlan(directory)
}

func (p *Plan) countVolumes() uint64 {
	return uint64(p.VolumesPerShard) * uint64(p.Settings.ShardCount)
}

func (p *Plan) writeTrace(sourceDirectory string) error {
	if sourceDirectory != "" {
		source, err := trace.Load(sourceDirectory, p.Seed)
		if err != nil {
			return err
		}
		return source.Save(p.getPath(traceDirectoryName))
	}
	// The days after the window tell permanent departures from absences.
	const extraDays = 4
	options := trace.GenerateOptions{
		PeerCount: max(int(math.Round(wholePeerCount*p.Scale)), minPeerCount), Seed: p.Seed,
		Days: int(math.Ceil(p.WarmupDays+p.Hours/24)) + extraDays,
	}
	if err := options.Validate(); err != nil {
		return err
	}
	return trace.Generate(options).Save(p.getPath(traceDirectoryName))
}

func (p *Plan) loadTrace() (*trace.Trace, error) {
	return trace.Load(p.getPath(traceDirectoryName), p.Seed)
}

func (p *Plan) loadWarmup() (*replay.Warmup, error) {
	source, err := p.loadTrace()
	if err != nil {
		return nil, err
	}
	return replay.PlanWarmup(source, p.makeReplayOptions())
}

func (p *Plan) loadHolders() (holders computed.Holders, err error) {
	data, err := os.ReadFile(p.getPath(holdersFileName))
	if err != nil {
		return nil, err
	}
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&holders); err != nil {
		return nil, fmt.Errorf("parse %s: %w", p.getPath(holdersFileName), err)
	}
	return holders, nil
}

// WriteSummary writes the plan's sizes as text.
func (p *Plan) WriteSummary(writer io.Writer) error {
	formatBytes := func(count int64) string { return humanize.IBytes(uint64(count)) }
	var table summary.Table
	table.AddRow("Files", "%d, of a mean %s for %d bytes", p.FileCount, formatBytes(p.MeanFileSize), archive.MeanFileSize)
	table.AddRow("Volumes", "%d in %d shards, with %.2f copies each", p.countVolumes(), p.Settings.ShardCount, p.MeanCopyCount)
	table.AddRow("Peers", "%d with former members; %d are online at the start", p.PeerCount, p.OnlinePeerCount)
	table.AddRow("Coordinators", "%d, with %s each; %d replicas", len(p.listNodes(RoleCoordinator)),
		formatBytes(p.CoordinatorMemoryBytes), p.Settings.ReplicaCount)
	table.AddRow("Gateways", "%d, with %s each, and caches of %s and %s", len(p.listNodes(RoleGateway)),
		formatBytes(p.GatewayMemoryBytes), formatBytes(p.GatewayCacheBytes), formatBytes(p.GatewayDiskCacheBytes))
	host, diskBytes := p.findFullestHost()
	table.AddRow("Fullest disk", "about %s, on %s", formatBytes(diskBytes), host)
	return table.WriteRows(writer)
}
