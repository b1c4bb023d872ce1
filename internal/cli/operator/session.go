// Package operator implements the operator commands that talk to coordinators and peers: backup, restore, recover,
// fsck and changes of the directory. docs/recovery.md and docs/maintenance.md describe them.
//
// It runs in the operator's process, with the cluster key, and keeps no state between runs.
package operator

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/compat"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// pollInterval is the time between checks of a state that a command waits for.
const pollInterval = 100 * time.Millisecond

// Session is an operator's connection to a cluster.
type Session struct {
	ClusterFile *identity.ClusterFile
	Authority   *identity.Authority
	// timeout bounds each call, not a whole command.
	timeout time.Duration
	logger  *slog.Logger
	pool    *link.Pool
	client  *clusterclient.Client
	// gatewayMutex guards the addresses that were asked for their directories, and the answers.
	gatewayMutex       sync.Mutex
	askedGateways      []string
	gatewayDirectories []*wire.Directory
}

// NewSession starts connecting to the cluster file's coordinators. logger receives progress.
func NewSession(clusterFile *identity.ClusterFile, timeout time.Duration, logger *slog.Logger) *Session {
	s := &Session{ClusterFile: clusterFile, Authority: identity.NewAuthority(clusterFile.Key), timeout: timeout, logger: logger}
	s.pool = compat.NewPool(s.Authority)
	s.client = clusterclient.New(clusterclient.Options{Pool: s.pool, CoordinatorAddresses: clusterFile.CoordinatorAddresses, Logger: logger})
	return s
}

// Close releases the session's connections.
func (s *Session) Close() {
	s.client.Close()
	s.pool.Close()
}

// timeoutCaller bounds each call.
type timeoutCaller struct {
	caller  link.Caller
	timeout time.Duration
}

func (c timeoutCaller) Call(ctx context.Context, request link.Request) (link.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	return c.caller.Call(ctx, request)
}

func (s *Session) getServer(address string) link.Caller {
	return timeoutCaller{s.pool.Get(address), s.timeout}
}

func (s *Session) getLeader(groupID uint32) link.Caller {
	return timeoutCaller{s.client.GetLeader(groupID), s.timeout}
}

func (s *Session) getShardLeader(shard uint32) link.Caller {
	return s.getLeader(wire.GetShardGroup(shard))
}

// GetDirectory returns the first directory that a coordinator reports. It needs no quorum, and may be out of date,
// but is of no epoch that a gateway knows to be replaced.
func (s *Session) GetDirectory(ctx context.Context) (*wire.Directory, error) {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	if _, err := s.client.WaitForDirectory(ctx); err != nil {
		return nil, err
	}
	return s.waitForLatestEpoch(ctx, s.client.GetDirectory().GatewayAddresses)
}

// UpdateDirectory commits a change, which may be empty, and returns the current directory.
func (s *Session) UpdateDirectory(ctx context.Context, request *wire.UpdateDirectoryRequest) (*wire.Directory, error) {
	if _, err := s.GetDirectory(ctx); err != nil {
		return nil, err
	}
	// A coordinator that has just started reports a directory before it has replayed its log, which may register gateways.
	current, err := clusterclient.UpdateDirectory(ctx, s.getLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{})
	if err != nil {
		return nil, err
	}
	if _, err := s.waitForLatestEpoch(ctx, current.GatewayAddresses); err != nil {
		return nil, err
	}
	if proto.Size(request) == 0 {
		return current, nil
	}
	return clusterclient.UpdateDirectory(ctx, s.getLeader(wire.RootGroup), request)
}

// GetCurrentDirectory returns the directory of the root group's leader.
func (s *Session) GetCurrentDirectory(ctx context.Context) (*wire.Directory, error) {
	return s.UpdateDirectory(ctx, &wire.UpdateDirectoryRequest{})
}

// GetNewestDirectory returns the current directory or, if the root group has no leader, the newest that is known.
func (s *Session) GetNewestDirectory(ctx context.Context) (*wire.Directory, error) {
	if _, err := s.GetDirectory(ctx); err != nil {
		return nil, err
	}
	leaderContext, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if directory, err := s.GetCurrentDirectory(leaderContext); err == nil {
		return directory, nil
	}
	return s.waitForLatestEpoch(ctx, nil)
}

// FindPeers returns the peers that have a name or a hexadecimal ID.
func (s *Session) FindPeers(ctx context.Context, nameOrID string) ([]*wire.PeerRecord, error) {
	if _, err := s.GetDirectory(ctx); err != nil {
		return nil, err
	}
	response, err := wire.FindPeers.Call(ctx, s.getLeader(wire.RootGroup), &wire.FindPeersRequest{NameOrId: nameOrID})
	return response.GetPeers(), err
}

// waitUntil polls check until it returns nil. It logs the reason for waiting whenever that changes.
func (s *Session) waitUntil(ctx context.Context, timeout time.Duration, check func() error) error {
	deadline, previous := time.Now().Add(timeout), ""
	for {
		err := check()
		switch {
		case err == nil:
			return nil
		case time.Now().After(deadline):
			return link.Errorf(link.CodeUnavailable, "after %v: %v", timeout, err)
		case err.Error() != previous:
			previous = err.Error()
			s.logger.Info("waiting", "reason", previous)
		}
		if !syncutil.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}
