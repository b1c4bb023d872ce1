package localcluster

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	pollInterval = 25 * time.Millisecond
	// A step of the start-up fails after stepTimeout, plus stepTimeoutPerPeer for each peer.
	stepTimeout        = time.Minute
	stepTimeoutPerPeer = 100 * time.Millisecond
)

func (c *Cluster) startNodes(ctx context.Context) error {
	if c.options.StartsNoNode {
		c.startClient()
		return c.WriteManifest()
	}
	logger := c.options.Logger
	logger.Info("starting servers", "coordinators", c.layout.CoordinatorCount, "gateways", c.layout.GatewayCount, "base_port", c.layout.BasePort)
	isReopened := c.clusterFile.Initialized
	if err := c.startCoordinators(ctx); err != nil {
		return err
	}
	// A reopened catalog needs the gateways' log stores before it has a leader.
	if err := c.startRole(ctx, RoleGateway); err != nil {
		return err
	}
	if isReopened {
		if err := c.adaptToDirectory(ctx); err != nil {
			return err
		}
	}
	if err := c.waitForGateways(ctx); err != nil {
		return err
	}
	// The leaders of a reopened catalog first wait for peers, which would reveal old disks.
	if !isReopened || c.options.BeforePeers != nil {
		if err := c.waitForStatus(ctx, "every shard has a leader", func(client.Status) error { return nil }); err != nil {
			return err
		}
	}
	if err := c.waitForLogStores(ctx); err != nil {
		return err
	}
	if c.options.BeforePeers != nil {
		if err := c.options.BeforePeers(ctx, c); err != nil {
			return err
		}
	}
	logger.Info("starting peers", "peers", len(c.layout.Peers))
	if err := c.startPeers(ctx); err != nil {
		return err
	}
	for _, url := range c.listGatewayURLs() {
		if err := c.waitUntil(ctx, "the gateways are ready", func(ctx context.Context) error { return checkHealth(ctx, url) }); err != nil {
			return err
		}
	}
	if err := c.waitForSites(ctx); err != nil {
		return err
	}
	return c.WriteManifest()
}

func checkHealth(ctx context.Context, gatewayURL string) error {
	_, err := httpfetch.FetchBody(ctx, gatewayURL+"/healthz")
	return err
}

func (c *Cluster) startCoordinators(ctx context.Context) error {
	if err := c.startRole(ctx, RoleCoordinator); err != nil {
		return err
	}
	addresses := c.layout.listCoordinatorAddresses()
	if !c.clusterFile.Initialized {
		credential := &wire.Credential{AccessKey: c.layout.AccessKey, Name: credentialName}
		err := c.waitUntil(ctx, "the coordinators are bootstrapped", func(ctx context.Context) error {
			return clusterclient.Bootstrap(ctx, c.pool, addresses, c.layout.Settings, credential)
		})
		if err != nil {
			return err
		}
		c.clusterFile.Initialized = true
		if err := c.clusterFile.Save(c.getClusterFilePath()); err != nil {
			return err
		}
	}
	c.startClient()
	return nil
}

func (c *Cluster) startClient() {
	c.client = clusterclient.New(clusterclient.Options{Pool: c.pool, CoordinatorAddresses: c.layout.listCoordinatorAddresses(), Logger: c.options.Logger})
}

// adaptToDirectory prepares a reopened cluster. One that an earlier release created becomes a trial.
func (c *Cluster) adaptToDirectory(ctx context.Context) error {
	directory, err := c.updateDirectory(ctx, "the root group has a leader", &wire.UpdateDirectoryRequest{})
	if err == nil && directory.Settings.IsTrial == nil {
		_, err = c.updateDirectory(ctx, "the cluster is marked as a trial", &wire.UpdateDirectoryRequest{SetTrial: c.layout.Settings.IsTrial})
	}
	if err != nil {
		return err
	}
	return c.adaptToRevocations(ctx, directory)
}

func (c *Cluster) waitForGateways(ctx context.Context) error {
	return c.waitUntil(ctx, "the gateways are registered", func(context.Context) error {
		directory := c.client.GetDirectory()
		for index, address := range c.layout.listGatewayAddresses() {
			if !slices.Contains(directory.GetGatewayAddresses(), address) {
				return fmt.Errorf("the directory lacks gateway %s", address)
			}
			if site := c.layout.getSite(index, c.layout.GatewayCount); site != "" && directory.GetSite(address) != site {
				return fmt.Errorf("the directory lacks the site of gateway %s", address)
			}
		}
		return nil
	})
}

func (c *Cluster) startPeers(ctx context.Context) error {
	if err := c.startRole(ctx, RolePeer); err != nil {
		return err
	}
	startedCount, groupCount := countStartedPeers(c.options.Peers)
	canAcceptUploads := groupCount >= wire.AcknowledgementGroups
	if !canAcceptUploads {
		c.options.Logger.Warn("uploads will be refused: too few churn groups", "churn_groups", groupCount, "required", wire.AcknowledgementGroups)
	}
	return c.waitForStatus(ctx, "the peers are online", func(status client.Status) error {
		if status.PeersOnline < int64(startedCount) {
			return fmt.Errorf("%d of %d peers are online", status.PeersOnline, startedCount)
		}
		if isFull := status.Capacity != nil && status.Capacity.IsFull; canAcceptUploads && !status.AcceptingUploads && !isFull {
			return fmt.Errorf("%d churn groups accept copies; uploads need %d", status.ChurnGroupsAccepting, wire.AcknowledgementGroups)
		}
		return nil
	})
}

// countStartedPeers returns the number of peers that Start starts, and the number of their declared churn groups.
func countStartedPeers(peers []PeerOptions) (peerCount, groupCount int) {
	type group struct {
		timeZoneMinutes int32
		network         string
	}
	groups := map[group]bool{}
	for _, peer := range peers {
		if !peer.Stopped {
			peerCount++
			groups[group{peer.Spec.GetTimeZoneMinutes(), peer.Spec.GetNetwork()}] = true
		}
	}
	return peerCount, len(groups)
}

func (c *Cluster) startRole(ctx context.Context, role string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, node := range c.listNodes(role) {
		group.Go(func() error {
			if ctx.Err() != nil || node.isDeferred {
				return ctx.Err()
			}
			return c.StartNode(node.Name)
		})
	}
	return group.Wait()
}

// waitForStatus waits until every gateway returns a status that passes check.
func (c *Cluster) waitForStatus(ctx context.Context, condition string, check func(client.Status) error) error {
	token := c.authority.DeriveToken(c.layout.AccessKey)
	for _, url := range c.listGatewayURLs() {
		gateway, err := client.New(client.Options{Gateways: []string{url}, Token: token, MaxAttempts: 1})
		if err != nil {
			return err
		}
		err = c.waitUntil(ctx, condition, func(ctx context.Context) error {
			status, err := gateway.GetStatus(ctx)
			if err != nil {
				return err
			}
			return check(status)
		})
		gateway.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

// waitUntil calls check until it returns nil. After a timeout it reports condition and the last failure.
func (c *Cluster) waitUntil(parent context.Context, condition string, check func(context.Context) error) error {
	timeout := stepTimeout + time.Duration(len(c.layout.Peers))*stepTimeoutPerPeer
	ctx, cancel := context.WithTimeout(parent, timeout)
	defer cancel()
	var lastErr error
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if lastErr == nil || !errors.Is(err, context.DeadlineExceeded) {
			lastErr = err
		}
		if !syncutil.Sleep(ctx, pollInterval) {
			return fmt.Errorf("timed out after %v waiting until %s: %w; see the logs in %s",
				timeout, condition, lastErr, filepath.Join(c.options.Directory, logsDirectoryName))
		}
	}
}
