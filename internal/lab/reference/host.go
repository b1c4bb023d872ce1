package reference

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/hostgroup"
	"github.com/selwyn-commons/holdfast/internal/lab/reference/workload"
)

const (
	stepTimeout, pollInterval      = 2 * time.Minute, 200 * time.Millisecond
	queryTimeout, queryConcurrency = 10 * time.Second, 32
	preloadConcurrencyPerGateway   = 12
	maxPreloadConcurrency          = 384
)

// host is this machine's part of a run.
type host struct {
	options *Options
	// directory is the first of directories.
	directory   string
	directories []string
	certificate *certificate
	cores       coreAssignment
	population  *population
	files       []workload.File
	group       *hostgroup.Group
	system      system
	// fail ends the run on every host.
	fail func(error)

	nodes, coordinators, gateways []*node
	peers                         peerSet
	// network, firewall and client are nil on a host that has no peer, no gateway and no load, respectively.
	network  *homelink.Network
	firewall *firewall
	client   *workload.Client
	// The system's clock was set to clockTime at clockSetAt.
	clockTime  time.Duration
	clockSetAt time.Time
	clockScale float64
}

// Run executes this host's part of a run, and returns the report on the first host. Violations are in the report and are
// not an error. A single host must have called homelink.Isolate unless it uses loopback, and several hosts need root.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if options.UsesLoopback {
		if err := options.selectPortOffset(); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	h := &host{options: &options, fail: cancel, peers: peerSet{}, files: workload.GenerateFiles(options.FileCount, options.Seed)}
	fingerprint, err := json.Marshal(options)
	if err != nil {
		return nil, err
	}
	h.group, err = hostgroup.Join(ctx, hostgroup.Options{
		Address: options.getAddress(0, hostGroupPort), Index: options.HostIndex, Count: options.countHosts(), Fingerprint: string(fingerprint), OnFailure: cancel,
	})
	if err != nil {
		return nil, err
	}
	defer h.releaseResources()
	if report, err = h.runSteps(ctx); err != nil {
		if cause := context.Cause(ctx); !errors.Is(err, cause) {
			err = errors.Join(cause, err)
		}
	}
	h.group.Leave(err)
	return report, err
}

func (h *host) isFirst() bool { return h.options.HostIndex == 0 }

// runSteps returns the completed phases also after an error.
func (h *host) runSteps(ctx context.Context) (*Report, error) {
	if err := h.startSystem(ctx); err != nil {
		return nil, err
	}
	start := time.Now()
	if err := h.preloadFiles(ctx); err != nil {
		return nil, err
	}
	var report *Report
	if h.isFirst() {
		report = &Report{Version: reportVersion, Options: h.options, StoredBytes: h.sumFileSizes(), PreloadSeconds: time.Since(start).Seconds()}
	}
	for index := range h.options.Phases {
		phaseReport, err := h.runPhase(ctx, &h.options.Phases[index], h.options.buildPlan(index))
		if err != nil {
			return report, err
		}
		if h.isFirst() {
			report.Phases = append(report.Phases, phaseReport)
		}
	}
	return report, nil
}

func (h *host) releaseResources() {
	err := killProcesses(h.nodes)
	if h.system != nil {
		h.system.close()
	}
	if h.network != nil {
		h.network.Close()
	}
	if h.firewall != nil {
		err = errors.Join(err, h.firewall.close())
	}
	for _, directory := range h.directories {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	if err = errors.Join(err, h.releaseCores()); err != nil {
		h.options.Logger.Warn("cannot clean up", "error", err)
	}
}

// runOnFirst waits for all hosts, calls step on the first, and waits again.
func (h *host) runOnFirst(ctx context.Context, step func(context.Context) error) error {
	err := h.group.WaitForAll(ctx)
	if err == nil && h.isFirst() {
		err = step(ctx)
	}
	if err != nil {
		return err
	}
	return h.group.WaitForAll(ctx)
}

func (h *host) createDirectories() error {
	parents := h.options.Directories
	if len(parents) == 0 {
		parents = []string{os.TempDir()}
	}
	for _, parent := range parents {
		directory, err := os.MkdirTemp(parent, "holdfast-reference-")
		if err != nil {
			return err
		}
		h.directory, h.directories = cmp.Or(h.directory, directory), append(h.directories, directory)
	}
	return os.MkdirAll(cmp.Or(h.options.LogDirectory, h.directory), 0o700)
}

func (h *host) startSystem(ctx context.Context) (err error) {
	if err := cmp.Or(h.reserveCores(), h.createDirectories()); err != nil {
		return err
	}
	if h.certificate, err = h.shareCertificate(ctx); err != nil {
		return err
	}
	if h.population, err = generatePopulation(h.options); err != nil {
		return err
	}
	newSystem := newHoldfastSystem
	if h.options.isRival() {
		newSystem = newSeaweedSystem
	}
	if h.system, err = newSystem(ctx, h); err != nil {
		return err
	}
	if err := h.createHomes(); err != nil {
		return err
	}
	if h.gateways = h.addNodes(roleGateway, h.options.GatewayCount); len(h.gateways) > 0 && !h.options.UsesLoopback {
		if h.firewall, err = openFirewall(); err != nil {
			return fmt.Errorf("add nftables rules: %w", err)
		}
	}
	h.coordinators = h.addNodes(roleCoordinator, h.options.CoordinatorCount)
	for _, n := range h.coordinators {
		n.command = h.system.buildCoordinatorCommand(n.index, n.dataDirectory)
		if err := n.startProcess(); err != nil {
			return err
		}
	}
	return h.system.initialize(ctx, h.group)
}

func (h *host) createHomes() (err error) {
	peers := h.addNodes(rolePeer, h.options.MemberCount)
	for _, n := range peers {
		// The peer lowers GOMAXPROCS itself, but only after the runtime has allocated state for every core.
		n.command, n.environment = append(h.system.buildPeerCommand(n.index, n.dataDirectory), h.options.PeerFlags...), []string{"GOMAXPROCS=1"}
		h.peers[h.population.members[n.index].Spec.Name] = n
		if h.options.UsesLoopback {
			n.command = append(n.command, buildLinkFlags(h.population.members[n.index].link)...)
		}
	}
	if len(peers) == 0 || h.options.UsesLoopback {
		return nil
	}
	if h.network, err = homelink.NewNetwork(h.options.Seed<<16 + uint64(h.options.HostIndex)); err != nil {
		return err
	}
	for _, n := range peers {
		if n.home, err = h.network.AddHome(n.link); err != nil {
			return err
		}
		if h.options.isRival() {
			n.home.ForwardPorts(getVolumePort(n.index), getVolumePort(n.index)+1)
		}
	}
	if h.options.IsSingleHost() && !h.options.isRival() {
		return nil
	}
	return h.network.EnableNAT()
}

func (h *host) sumFileSizes() (total int64) {
	for _, file := range h.files {
		total += file.Size
	}
	return total
}

// resetNodes restarts the gateways with empty caches, sets the links, and waits until exactly the given members are online.
func (h *host) resetNodes(ctx context.Context, phase *Phase, online map[int]bool, adjustLink func(homelink.Link) homelink.Link) error {
	h.options.usesHTTPS = phase.Protocol == protocolHTTP2
	for _, n := range h.gateways {
		if err := errors.Join(n.killProcess(), os.RemoveAll(filepath.Join(n.dataDirectory, "cache"))); err != nil {
			return err
		}
		cacheBytes := int64(phase.CacheShare * float64(h.sumFileSizes()) / float64(h.options.GatewayCount))
		command := h.system.buildGatewayCommand(n.index, n.dataDirectory, phase, cacheBytes)
		n.command, n.environment = append(command, phase.GatewayFlags...), phase.GatewayEnvironment
		n.cores = h.cores.getGatewayCores(n.index, phase)
		if err := n.startProcess(); err != nil {
			return err
		}
	}
	for _, n := range h.gateways {
		if err := h.waitForStatus(ctx, n.index, "the gateway has started", func(client.Status) bool { return true }); err != nil {
			return err
		}
	}
	for _, n := range h.peers {
		n.link = adjustLink(h.population.members[n.index].link)
	}
	return h.setOnlinePeers(ctx, online)
}

// setOnlinePeers applies each peer's link, and waits until exactly the given members are online.
func (h *host) setOnlinePeers(ctx context.Context, online map[int]bool) error {
	for _, n := range h.coordinators {
		// After many departures the rival's master counts no free slots, and would refuse every upload.
		if h.options.isRival() {
			if err := errors.Join(n.killProcess(), n.startProcess()); err != nil {
				return err
			}
		}
	}
	if err := h.group.WaitForAll(ctx); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, n := range h.peers {
		setState := n.killProcess
		if online[n.index] {
			setState = n.startProcess
		}
		group.Go(func() error { return errors.Join(n.setLink(n.link), setState()) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return h.runOnFirst(ctx, func(ctx context.Context) error {
		return h.waitForStatus(ctx, 0, fmt.Sprint(len(online), " peers are online"), func(status client.Status) bool { return status.PeersOnline == int64(len(online)) })
	})
}

func (h *host) waitForStatus(ctx context.Context, gatewayIndex int, condition string, isMet func(client.Status) bool) error {
	return waitUntil(ctx, condition, func(ctx context.Context) error {
		status, err := h.system.fetchStatus(ctx, gatewayIndex)
		if err == nil && !isMet(status) {
			return fmt.Errorf("status is %+v", status)
		}
		return err
	})
}

// waitUntil calls check until it returns nil.
func waitUntil(ctx context.Context, condition string, check func(context.Context) error) error {
	for deadline := time.Now().Add(stepTimeout); ; {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || !syncutil.Sleep(ctx, pollInterval) {
			return fmt.Errorf("wait until %s: %w", condition, err)
		}
	}
}
