package archiverun

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/lab/computed"
	"github.com/selwyn-commons/holdfast/internal/lab/remote"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
)

// peersPerProcess keeps a swarm's process within 20,000 descriptors.
const peersPerProcess = 300

// runPeers runs a slice of the peers, and changes their churn at the signals of Measure.
func (s *supervisor) runPeers(ctx context.Context, node Node, signals <-chan os.Signal) error {
	p := s.Plan
	options := p.makeReplayOptions()
	options.Directory, options.Executable, options.Logger = s.getDataPath(node.getName()), s.executable, s.Logger
	options.ClusterFile, options.Slice, options.PeersPerProcess = p.getPath(clusterFileName), p.getSlice(node), peersPerProcess
	options.Archive.Index = computed.IndexConfig{
		Path: s.getDataPath(indexFileName), Key: p.clusterFile.Key, FileCount: p.FileCount, MeanFileSize: p.MeanFileSize,
		ShardCount: p.Settings.ShardCount, VolumesPerShard: p.VolumesPerShard,
	}
	options.Archive.LogDirectory, options.Archive.GatewayAddresses = s.OutputDirectory, p.listLinkAddresses(RoleGateway)
	err := s.runGeneration("index", node, func() error { return computed.WriteIndex(ctx, options.Archive.Index) })
	if err != nil {
		return err
	}
	source, err := p.loadTrace()
	if err != nil {
		return err
	}
	if options.Archive.Holders, err = p.loadHolders(); err != nil {
		return err
	}
	if err := waitUntil(ctx, s.Logger, p.checkGatewaysRegistered); err != nil {
		return err
	}
	var running *replay.Replay
	err = s.runStep("start peers", node, func() (err error) {
		running, err = replay.Start(ctx, source, options)
		return err
	})
	if err != nil {
		return err
	}
	defer running.Stop()
	s.sampler.addNode(node, running.ListProcessIDs)
	return followSignals(ctx, running, signals)
}

// checkGatewaysRegistered returns nil once every gateway can enrol peers.
func (p *Plan) checkGatewaysRegistered(ctx context.Context) error {
	servers, err := remote.Connect(ctx, p.getPath(clusterFileName), slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer servers.Close()
	if count, expected := len(servers.Directory.GatewayAddresses), len(p.listNodes(RoleGateway)); count < expected {
		return fmt.Errorf("%d of %d gateways are registered", count, expected)
	}
	return nil
}

// followSignals returns when ctx ends or the replay fails.
func followSignals(ctx context.Context, running *replay.Replay, signals <-chan os.Signal) error {
	ctx, fail := context.WithCancelCause(ctx)
	churnContext, stopChurn := context.WithCancel(ctx)
	var churn sync.WaitGroup
	defer churn.Wait()
	defer fail(nil)
	defer stopChurn()
	startChurn := sync.OnceFunc(func() {
		churn.Go(func() {
			if err := running.Run(churnContext); err != nil && churnContext.Err() == nil {
				fail(fmt.Errorf("churn: %w", err))
			}
		})
	})
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case received := <-signals:
			switch received {
			case churnSignal:
				startChurn()
			case lossSignal:
				running.LosePeers()
			case returnSignal:
				stopChurn()
				churn.Wait()
				if err := running.FinishEarly(ctx); err != nil {
					return err
				}
			}
		}
	}
}

// signalPeers sends one of the signals of followSignals to the machine's Serve.
func (m *Machine) signalPeers(signal os.Signal) error {
	pid, err := m.readPID(servePIDFileName)
	if err != nil {
		return fmt.Errorf("find the process that serves %s: %w", m.DataDirectory, err)
	}
	process, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	return process.Signal(signal)
}
