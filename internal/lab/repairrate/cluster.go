package repairrate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/childprocess"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/lab/bigcatalog"
	"github.com/selwyn-commons/holdfast/internal/lab/computed"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/numbered"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The run has a network namespace of its own, so its ports are fixed.
const (
	coordinatorAddress  = "127.0.0.1:7400"
	gatewayLinkAddress  = homelink.HostAddress + ":7401"
	gatewayHTTPAddress  = "127.0.0.1:7402"
	gatewayDebugAddress = "127.0.0.1:7403"

	startTimeout = 3 * time.Minute
	pollInterval = 500 * time.Millisecond
	// workSurplus is the archive's size over what the uplinks could send during the repair.
	workSurplus = 2
)

// cluster is one coordinator, one gateway and the peers, with a generated catalog.
type cluster struct {
	Options
	// fail ends the run.
	fail    context.CancelCauseFunc
	files   *numbered.Files
	index   computed.IndexConfig
	peers   []localcluster.PeerOptions
	holders computed.Holders

	authority *identity.Authority
	client    *client.Client
	network   *homelink.Network
	homes     []*homelink.Home
	// stops has the functions that undo start, in its order.
	stops []func()
}

func (c *cluster) getPath(name string) string { return filepath.Join(c.Directory, name) }

func (c *cluster) stop() {
	for _, stop := range slices.Backward(c.stops) {
		stop()
	}
}

// start returns once every peer is online. The caller must call stop, also after an error.
func (c *cluster) start(ctx context.Context) (err error) {
	if entries, _ := os.ReadDir(c.Directory); len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty; a run needs a new one", c.Directory)
	}
	if err := os.MkdirAll(c.Directory, 0o700); err != nil {
		return err
	}
	if c.network, err = homelink.NewNetwork(c.Seed); err != nil {
		return err
	}
	c.stops = append(c.stops, c.network.Close)
	for _, step := range []func(context.Context) error{c.generateArchive, c.startServers, c.startPeers} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// generateArchive gives each volume random holders.
func (c *cluster) generateArchive(ctx context.Context) error {
	settings := wire.NewArchiveSettings()
	settings.IsTrial, settings.ReplicaCount, settings.Floor = new(true), 1, initialCopyCount
	shardCount := settings.ShardCount
	clusterFile := &identity.ClusterFile{Key: crypt.NewKey(), Initialized: true, CoordinatorAddresses: []string{coordinatorAddress}}
	c.authority, c.files = identity.NewAuthority(clusterFile.Key), numbered.NewFiles(archive.MeanFileSize)
	c.peers = localcluster.GeneratePeers(c.PeerCount)
	volumeCount := workSurplus * c.sumUplinks() * (c.Warmup + c.Duration).Seconds() / (filesPerVolume * archive.MeanFileSize)
	volumesPerShard := uint32(max(volumeCount, workSurplus*float64(c.PeerCount))/float64(shardCount)) + 1
	c.index = computed.IndexConfig{
		Path: c.getPath("index"), Key: clusterFile.Key, FileCount: volumesPerShard * shardCount * filesPerVolume,
		ShardCount: shardCount, VolumesPerShard: volumesPerShard, MeanFileSize: archive.MeanFileSize,
	}
	c.Logger.Info("generating the archive", "files", c.index.FileCount)
	random := rand.New(rand.NewPCG(c.Seed, 1))
	c.holders = make(computed.Holders, shardCount)
	for shard := range c.holders {
		for range volumesPerShard {
			var peerIndexes []uint32
			for _, peerIndex := range random.Perm(c.PeerCount)[:initialCopyCount] {
				peerIndexes = append(peerIndexes, uint32(peerIndex))
			}
			c.holders[shard] = append(c.holders[shard], peerIndexes)
		}
	}
	listHolders := func(shard uint32, volumeIndex uint64) (peerIDs []uint64) {
		for _, peerIndex := range c.holders[shard][volumeIndex] {
			peerIDs = append(peerIDs, c.authority.DerivePeerID(c.peers[peerIndex].Spec.Name, nil))
		}
		return peerIDs
	}
	_, err := bigcatalog.Fill(ctx, bigcatalog.FillOptions{
		Size:    bigcatalog.Size{RecordCount: uint64(c.index.FileCount), VolumeCount: uint64(volumesPerShard * shardCount), PeerCount: uint64(c.PeerCount)},
		Cluster: clusterFile, Settings: settings, Archive: &bigcatalog.Archive{Files: c.files, ListHolders: listHolders},
		DataDirectory: c.getPath("coordinator"), Address: coordinatorAddress, Logger: slog.New(slog.DiscardHandler),
	})
	return errors.Join(err, computed.WriteIndex(ctx, c.index), clusterFile.Save(c.getPath("cluster-file.json")))
}

func (c *cluster) makeCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, c.Executable, append(arguments, "--cluster-file="+c.getPath("cluster-file.json"))...)
}

// runOperatorCommand uses the measured program, which may be of another release than this one.
func (c *cluster) runOperatorCommand(ctx context.Context, arguments ...string) error {
	if output, err := c.makeCommand(ctx, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("holdfast %v: %w: %s", arguments, err, output)
	}
	return nil
}

func (c *cluster) startServers(ctx context.Context) (err error) {
	for role, flags := range map[string][]string{
		"coordinator": {"--link-address=" + coordinatorAddress, "--advertise-address=" + coordinatorAddress},
		"gateway": {
			"--link-address=" + gatewayLinkAddress, "--advertise-address=" + gatewayLinkAddress, "--http-address=" + gatewayHTTPAddress,
			"--debug-address=" + gatewayDebugAddress, "--cache-bytes=0", "--disk-cache-bytes=0",
		},
	} {
		logPath := c.getPath(role + ".log")
		command := c.makeCommand(context.WithoutCancel(ctx), slices.Concat([]string{role, "--data-directory=" + c.getPath(role)}, flags)...)
		process, err := childprocess.Start(command, logPath, func(state *os.ProcessState) {
			c.fail(fmt.Errorf("the %s ended with %v: %s", role, state, childprocess.ReadLogTail(logPath)))
		})
		if err != nil {
			return err
		}
		c.stops = append(c.stops, func() { _ = process.Kill() })
	}
	if c.client, err = client.New(client.Options{Gateways: []string{"http://" + gatewayHTTPAddress}, Token: c.getToken(), MaxAttempts: 1}); err != nil {
		return err
	}
	c.stops = append(c.stops, c.client.Close)
	return waitUntil(ctx, func() error { return c.runOperatorCommand(ctx, "log-stores", "refill", "--confirm-current") })
}

func (c *cluster) getToken() string { return c.authority.DeriveToken(bigcatalog.AccessKey) }

func (c *cluster) startPeers(ctx context.Context) error {
	c.Logger.Info("starting the peers", "peers", c.PeerCount)
	ownExecutable, err := os.Executable()
	if err != nil {
		return err
	}
	random, indexesByName := rand.New(rand.NewPCG(c.Seed, 2)), map[string]int{}
	for index, member := range c.peers {
		roundTrip := minRoundTrip + time.Duration(random.Int64N(int64(maxRoundTrip-minRoundTrip)))
		home, err := c.network.AddHome(homelink.NewLink(int64(c.getUplinkBytesPerSecond()), roundTrip, lossRate))
		if err != nil {
			return err
		}
		c.homes, indexesByName[member.Spec.Name] = append(c.homes, home), index
	}
	placements := c.holders.ListPlacements(func(int) bool { return true })
	startPeer := func(start localcluster.PeerStart) (localcluster.Process, error) {
		index, configPath := indexesByName[start.Spec.Name], start.InvitationFile+".json"
		if err := fsutil.WriteJSONAtomic(configPath, peerConfig{
			Name: start.Spec.Name, Network: start.Spec.Network, TimeZoneMinutes: start.Spec.TimeZoneMinutes,
			DataDirectory: start.DataDirectory, InvitationFile: start.InvitationFile, Index: c.index, Placements: placements[index],
		}); err != nil {
			return nil, err
		}
		return childprocess.StartWithin(c.homes[index].Run, exec.Command(ownExecutable, PeerCommandName, configPath), start.LogFile,
			func(state *os.ProcessState) {
				c.fail(fmt.Errorf("%s ended with %v: %s", start.Spec.Name, state, childprocess.ReadLogTail(start.LogFile)))
			})
	}
	peers, err := localcluster.StartPeers(ctx, localcluster.Options{Directory: c.getPath("peers"), Executable: c.Executable, Peers: c.peers, StartPeer: startPeer},
		c.authority, []string{gatewayLinkAddress})
	if err != nil {
		return err
	}
	c.stops = append(c.stops, peers.Stop)
	return waitUntil(ctx, func() error {
		status, err := c.client.GetStatus(ctx)
		if err == nil && status.PeersOnline < int64(c.PeerCount) {
			return fmt.Errorf("%d of %d peers are online", status.PeersOnline, c.PeerCount)
		}
		return err
	})
}

// waitUntil calls check until it returns nil, for at most startTimeout.
func waitUntil(ctx context.Context, check func() error) error {
	for deadline := time.Now().Add(startTimeout); ; {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
		if !syncutil.Sleep(ctx, pollInterval) {
			return context.Cause(ctx)
		}
	}
}
