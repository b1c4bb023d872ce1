package clusterclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// quorumTimeout outlasts an election, so that the root group confirms the directory whenever it can.
	quorumTimeout        = 1500 * time.Millisecond
	serverQueryTimeout   = time.Second
	confirmRetryInterval = 100 * time.Millisecond
)

// GetConfirmedDirectory returns the latest directory that OnConfirmedDirectory has received, or nil before the first.
// The caller must not modify it.
func (c *Client) GetConfirmedDirectory() *wire.Directory { return c.confirmedDirectory.Load() }

// keepConfirmed confirms the first directory, and that of each later epoch: the cache and the watched coordinators may
// all have old disks. Later versions of a confirmed epoch need no confirmation.
func (c *Client) keepConfirmed() {
	outageTicker := time.NewTicker(outageInterval)
	defer outageTicker.Stop()
	for c.ctx.Err() == nil {
		if c.GetDirectory().GetEpoch() == c.GetConfirmedDirectory().GetEpoch() {
			select {
			case <-c.ctx.Done():
			case <-c.epochChanges:
			case <-outageTicker.C:
				c.adoptFromGateways()
			}
		} else if !c.confirmByQuorum() && !c.confirmByServers() {
			syncutil.Sleep(c.ctx, confirmRetryInterval)
		}
	}
}

func (c *Client) confirmByQuorum() bool {
	ctx, cancel := context.WithTimeout(c.ctx, quorumTimeout)
	defer cancel()
	directory, err := UpdateDirectory(ctx, c.GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{})
	if err != nil || directory.EpochTimeMs != 0 && directory.Epoch != c.cachedEpoch && c.awaitsPeers() {
		return false
	}
	return c.confirmDirectory(directory)
}

// confirmByServers takes the newest directory of the servers that are confirmed themselves. A server whose directory is
// older than this client's has missed changes, and confirms nothing.
func (c *Client) confirmByServers() bool {
	own := c.GetDirectory()
	newest := c.findNewestDirectory(own, slices.Concat(own.GatewayAddresses, own.ListCoordinators()))
	return newest != own && !c.awaitsPeers() && c.confirmDirectory(newest)
}

// findNewestDirectory returns own unless one of the servers has a confirmed directory of its epoch that is as new.
func (c *Client) findNewestDirectory(own *wire.Directory, addresses []string) *wire.Directory {
	ctx, cancel := context.WithTimeout(c.ctx, serverQueryTimeout)
	defer cancel()
	answers := make([]*wire.Directory, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			if answer, err := wire.GetConfirmedDirectory.Call(ctx, c.options.Pool.Get(address), &wire.Empty{}); err == nil {
				answers[index] = answer
			}
		})
	}
	calls.Wait()
	newest := own
	for _, answer := range answers {
		if answer.GetEpoch() == own.Epoch && answer.Version >= newest.Version {
			newest = answer
		}
	}
	return newest
}

// confirmDirectory reports whether directory, which is known to be current, confirms the epoch that the client follows.
func (c *Client) confirmDirectory(directory *wire.Directory) bool {
	c.watchMutex.Lock()
	defer c.watchMutex.Unlock()
	own := c.GetDirectory()
	if c.ctx.Err() != nil || directory.Epoch != own.Epoch || validateDirectory(directory) != nil {
		return false
	}
	if directory.Version > own.Version {
		c.adoptDirectory(directory.MergeRevocations(own))
		c.updateWatchers()
	}
	c.publishConfirmedDirectory(c.GetDirectory())
	c.options.Logger.Info("directory confirmed", "epoch", directory.Epoch, "version", directory.Version)
	return true
}

func (c *Client) publishConfirmedDirectory(directory *wire.Directory) {
	c.options.OnConfirmedDirectory(directory)
	c.confirmedDirectory.Store(directory)
}
