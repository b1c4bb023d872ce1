package archiverun

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/childprocess"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/lab/bigcatalog"
	"github.com/selwyn-commons/holdfast/internal/lab/numbered"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The files of a machine's data directory, beside one directory for each node.
const (
	servePIDFileName   = "serve.pid"
	measurePIDFileName = "measure.pid"
	indexFileName      = "index"
	populationFileName = "population"
	// A step that must run only once leaves a file with its name and this suffix.
	doneSuffix = ".done"
)

// The files of its output directory, beside each server's log.
const (
	samplesFileName   = "samples.jsonl"
	stepsFileName     = "steps.jsonl"
	measurementSuffix = ".measurement.json"
)

// Machine is one host of a plan.
type Machine struct {
	Plan *Plan
	Host string
	// DataDirectory receives the nodes' data, and OutputDirectory the logs and results.
	DataDirectory, OutputDirectory string
	Logger                         *slog.Logger
}

func (m *Machine) getDataPath(name string) string { return filepath.Join(m.DataDirectory, name) }

// prepare creates the directories, and writes this process's ID to the file of that name.
func (m *Machine) prepare(pidFileName string) ([]Node, error) {
	nodes, err := m.Plan.listHostNodes(m.Host)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(m.DataDirectory, 0o700), os.MkdirAll(m.OutputDirectory, 0o700)); err != nil {
		return nil, err
	}
	return nodes, fsutil.WriteFileAtomic(m.getDataPath(pidFileName), []byte(strconv.Itoa(os.Getpid())), 0o600)
}

func (m *Machine) readPID(pidFileName string) (int, error) {
	text, err := os.ReadFile(m.getDataPath(pidFileName))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(text))
}

// Step is one node's part of the set-up.
type Step struct {
	Name  string    `json:"step"`
	Node  string    `json:"node"`
	Host  string    `json:"host"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// runStep calls run and records its duration.
func (m *Machine) runStep(name string, node Node, run func() error) error {
	step := Step{Name: name, Node: node.getName(), Host: m.Host, Start: time.Now()}
	if err := run(); err != nil {
		return fmt.Errorf("%s: %s: %w", step.Node, name, err)
	}
	step.End = time.Now()
	m.Logger.Info("step finished", "step", name, "node", step.Node, "duration", step.End.Sub(step.Start).Round(100*time.Millisecond))
	return appendJSONLine(filepath.Join(m.OutputDirectory, stepsFileName), step)
}

func (m *Machine) getDonePath(stepName string, node Node) string {
	return m.getDataPath(node.getName() + "." + stepName + doneSuffix)
}

func (m *Machine) isStepDone(name string, node Node) bool {
	_, err := os.Stat(m.getDonePath(name, node))
	return err == nil
}

// runStepOnce is runStep, unless an earlier Serve has finished the step.
func (m *Machine) runStepOnce(name string, node Node, run func() error) error {
	if m.isStepDone(name, node) {
		return nil
	}
	if err := m.runStep(name, node, run); err != nil {
		return err
	}
	return os.WriteFile(m.getDonePath(name, node), nil, 0o600)
}

// supervisor runs a machine's nodes.
type supervisor struct {
	*Machine
	executable string
	// generationMutex lets one node at a time generate its files, which takes all cores and much memory.
	generationMutex sync.Mutex
	sampler         sampler
}

// Serve generates and runs the machine's nodes until ctx ends or one of them exits. It records the machine's use of its hardware
// meanwhile. executable is the holdfast program. A later call restarts the servers with their data, but not the peers.
func Serve(ctx context.Context, machine *Machine, executable string) error {
	// The signals' default action would end the process.
	signals, stopSignals, err := notifyPeerSignals()
	if err != nil {
		return err
	}
	defer stopSignals()
	if err := os.MkdirAll(machine.DataDirectory, 0o700); err != nil {
		return err
	}
	unlock, err := fsutil.LockDirectory(machine.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { _ = unlock() }()
	nodes, err := machine.prepare(servePIDFileName)
	if err != nil {
		return err
	}
	defer os.Remove(machine.getDataPath(servePIDFileName))
	s := &supervisor{Machine: machine, executable: executable, sampler: sampler{machine: machine}}
	group, groupContext := errgroup.WithContext(ctx)
	for _, node := range nodes {
		switch node.Role {
		case RolePeers:
			group.Go(func() error { return s.runPeers(groupContext, node, signals) })
		case RoleGenerator:
			s.sampler.addNode(node, func() []int {
				pid, _ := machine.readPID(measurePIDFileName) // Without a measurement, no process has the resulting 0.
				return []int{pid}
			})
		default:
			group.Go(func() error { return s.runServer(groupContext, node) })
		}
		if node.Role == RoleCoordinator && node.Index == 0 {
			group.Go(func() error { return s.startCatalog(groupContext, node) })
		}
	}
	group.Go(func() error { return s.sampler.run(groupContext, nodes) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *supervisor) runGeneration(name string, node Node, generate func() error) error {
	s.generationMutex.Lock()
	defer s.generationMutex.Unlock()
	defer debug.FreeOSMemory()
	return s.runStepOnce(name, node, generate)
}

func (s *supervisor) fillCatalog(ctx context.Context, node Node) error {
	p := s.Plan
	warmup, err := p.loadWarmup()
	if err != nil {
		return err
	}
	holders, err := p.loadHolders()
	if err != nil {
		return err
	}
	authority, peerIDs := identity.NewAuthority(p.clusterFile.Key), make([]uint64, len(warmup.Peers))
	for index, peer := range warmup.Peers {
		peerIDs[index] = authority.DerivePeerID(peer.ID, nil)
	}
	archive := &bigcatalog.Archive{Files: numbered.NewFiles(p.MeanFileSize), Credentials: []*wire.Credential{newBackupCredential()}}
	archive.Clock, archive.History = warmup.BuildHistory(p.Created, peerIDs)
	archive.ListHolders = func(shard uint32, volumeIndex uint64) (holderIDs []uint64) {
		for _, peerIndex := range holders[shard][volumeIndex] {
			holderIDs = append(holderIDs, peerIDs[peerIndex])
		}
		return holderIDs
	}
	// The table of files is most of the heap and has no pointers, so frequent collections are cheap.
	defer debug.SetGCPercent(debug.SetGCPercent(20))
	_, err = bigcatalog.Fill(ctx, bigcatalog.FillOptions{
		Size:     bigcatalog.Size{RecordCount: uint64(p.FileCount), VolumeCount: p.countVolumes(), PeerCount: uint64(p.PeerCount)},
		HasNames: true, UploadEnd: p.Created, Cluster: p.clusterFile, Settings: p.Settings, Sites: p.mapCoordinatorSites(), Archive: archive,
		DataDirectory: s.getDataPath(node.getName()), Address: node.getAddress(linkPort), Logger: slog.New(slog.DiscardHandler),
	})
	return err
}

func (s *supervisor) buildArguments(node Node) []string {
	p := s.Plan
	arguments := []string{
		node.Role, "--cluster-file=" + p.getPath(clusterFileName), "--data-directory=" + s.getDataPath(node.getName()),
		"--link-address=" + node.getListenAddress(linkPort), "--advertise-address=" + node.getAddress(linkPort),
		"--debug-address=" + node.getListenAddress(debugPort),
	}
	if node.Site != "" {
		arguments = append(arguments, "--site="+node.Site)
	}
	if node.Role == RoleGateway {
		return slices.Concat(arguments, []string{
			"--http-address=" + node.getListenAddress(httpPort), fmt.Sprint("--size-scale=", p.getSizeScale()),
			fmt.Sprint("--memory-bytes=", p.GatewayMemoryBytes), fmt.Sprint("--cache-bytes=", p.GatewayCacheBytes),
			fmt.Sprint("--disk-cache-bytes=", p.GatewayDiskCacheBytes),
		})
	}
	if node.Role == RoleCoordinator {
		arguments = append(arguments, fmt.Sprint("--memory-bytes=", p.CoordinatorMemoryBytes))
	}
	return append(arguments, "--metrics-address="+node.getListenAddress(httpPort))
}

func (s *supervisor) runServer(ctx context.Context, node Node) error {
	if node.Role == RoleCoordinator {
		if err := s.runGeneration("fill", node, func() error { return s.fillCatalog(ctx, node) }); err != nil {
			return err
		}
	}
	logPath, exits := filepath.Join(s.OutputDirectory, node.getName()+".log"), make(chan *os.ProcessState, 1)
	process, err := childprocess.Start(exec.Command(s.executable, s.buildArguments(node)...), logPath,
		func(state *os.ProcessState) { exits <- state })
	if err != nil {
		return err
	}
	s.sampler.addNode(node, func() []int { return []int{process.GetPID()} })
	select {
	case state := <-exits:
		return fmt.Errorf("%s ended with %v: %s", node.getName(), state, childprocess.ReadLogTail(logPath))
	case <-ctx.Done():
		return process.Kill()
	}
}
