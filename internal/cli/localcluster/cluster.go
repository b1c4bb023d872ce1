// Package localcluster runs a whole cluster on loopback, each node as its own process.
//
// A cluster's directory holds cluster.json (the manifest), layout.json (ports, settings and peers), cluster-file.json
// (the cluster key), invitations/, logs/ and nodes/. Only nodes/NAME belongs to a node, so wiping it loses nothing that
// the node's command needs. A node that exits is not restarted. The methods of Cluster are safe for concurrent use.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// stopTimeout is how long nodes have between SIGTERM and SIGKILL.
const stopTimeout = 5 * time.Second

var (
	// ErrConflict means that the directory is in use, or holds a cluster that differs from the options.
	ErrConflict = errors.New("conflict with the existing cluster")
	// ErrInvalidOptions means that an option is out of range.
	ErrInvalidOptions = errors.New("invalid cluster options")
)

// Cluster is a running local cluster.
type Cluster struct {
	options     Options
	layout      *layout
	clusterFile *identity.ClusterFile
	authority   *identity.Authority
	pool        *link.Pool
	client      *clusterclient.Client
	unlock      func() error
	// portReservation is nil unless the ports were selected automatically.
	portReservation net.Listener

	// nodes and nodesByName do not change after Start.
	nodes       []*node
	nodesByName map[string]*node
	// failStartup cancels Start with a cause. It has no effect after Start returns.
	failStartup context.CancelCauseFunc

	manifestMutex sync.Mutex
	isStopping    atomic.Bool
	stopOnce      sync.Once
}

// Start creates or reopens the cluster in options.Directory, and writes cluster.json once every started peer is online
// and uploads are accepted. Started peers in fewer than three churn groups can never accept uploads, so then only the
// first condition applies. ctx bounds the start-up alone; the caller must call Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := completeOptions(&options); err != nil {
		return nil, err
	}
	if err := fsutil.CreateDirectory(options.Directory); err != nil {
		return nil, err
	}
	unlock, err := fsutil.LockDirectory(options.Directory)
	if err != nil {
		return nil, fmt.Errorf("%w: %w; stop the cluster that runs there first", ErrConflict, err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	cluster := &Cluster{options: options, unlock: unlock, nodesByName: map[string]*node{}, failStartup: cancel}
	if err = cluster.prepareDirectory(); err == nil {
		err = cluster.startNodes(ctx)
	}
	if err != nil {
		if ctx.Err() != nil {
			err = context.Cause(ctx)
			// The cause of a signal's context is not a context error.
			if !errors.Is(err, errNodeExited) {
				err = ctx.Err()
			}
		}
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func completeOptions(options *Options) (err error) {
	if options.Directory == "" {
		return fmt.Errorf("%w: directory is empty", ErrInvalidOptions)
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.Executable == "" {
		options.Executable, err = FindExecutable()
	} else {
		options.Executable, err = filepath.Abs(options.Executable)
	}
	return err
}

// prepareDirectory writes every file that the nodes need.
func (c *Cluster) prepareDirectory() (err error) {
	if err := os.Remove(c.GetManifestPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if c.layout, err = resolveLayout(&c.options); err != nil {
		return err
	}
	if c.portReservation, err = c.layout.reservePorts(); err != nil {
		return err
	}
	if err := c.defineNodes(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidOptions, err)
	}
	if err := c.layout.save(c.options.Directory); err != nil {
		return err
	}
	if err := c.openClusterFile(); err != nil {
		return err
	}
	if err := createSubdirectories(c.options.Directory); err != nil {
		return err
	}
	c.authority = identity.NewAuthority(c.clusterFile.Key)
	c.pool = link.NewPool(c.authority.NewClientTLS())
	return c.writeInvitations(c.layout.listGatewayAddresses())
}

func createSubdirectories(directory string) error {
	for _, name := range []string{nodesDirectoryName, logsDirectoryName, invitationsDirectoryName} {
		if err := fsutil.CreateDirectory(filepath.Join(directory, name)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) openClusterFile() (err error) {
	path := c.getClusterFilePath()
	if c.clusterFile, err = identity.LoadClusterFile(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if entries, _ := os.ReadDir(filepath.Join(c.options.Directory, nodesDirectoryName)); len(entries) > 0 {
		return fmt.Errorf("%s is missing, and the nodes' data is unreadable without its key; restore the file or use another directory", path)
	}
	c.clusterFile = &identity.ClusterFile{Key: crypt.NewKey(), CoordinatorAddresses: c.layout.listCoordinatorAddresses(), LogStoreAddresses: c.layout.listGatewayAddresses()}
	return c.clusterFile.Save(path)
}

// Client returns a client of the cluster's coordinators. Stop closes it.
func (c *Cluster) Client() *clusterclient.Client { return c.client }

// GetPool returns the connections that Client uses. Stop closes them.
func (c *Cluster) GetPool() *link.Pool { return c.pool }

// GetPeerID returns the ID of the peer with the given name.
func (c *Cluster) GetPeerID(name string) uint64 { return c.authority.DerivePeerID(name, nil) }

// Stop ends every node, paused ones included, and waits for them. It may be called more than once.
func (c *Cluster) Stop() {
	c.stopOnce.Do(func() {
		c.isStopping.Store(true)
		if c.client != nil {
			c.client.Close()
		}
		if c.pool != nil {
			c.pool.Close()
		}
		// Servers stop first, so that they do not record the shutdown as the departure of every peer.
		stopNodes(c.listNodes(RoleGateway, RoleCoordinator))
		stopNodes(c.listNodes(RolePeer))
		if c.portReservation != nil {
			_ = c.portReservation.Close()
		}
		if err := c.unlock(); err != nil {
			c.options.Logger.Warn("cannot unlock the cluster's directory", "error", err)
		}
	})
}

func stopNodes(nodes []*node) {
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(node.stop)
	}
	group.Wait()
}
