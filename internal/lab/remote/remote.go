// Package remote connects the lab to servers that were started with holdfast's own init and role commands.
package remote

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const connectTimeout = 30 * time.Second

// Servers is a connection to a cluster's coordinators.
type Servers struct {
	ClusterFile *identity.ClusterFile
	Authority   *identity.Authority
	Pool        *link.Pool
	Client      *clusterclient.Client
	// Directory is the directory at the time of Connect.
	Directory *wire.Directory
}

// Connect waits for the directory of the cluster whose cluster file is at path. The caller must call Close.
func Connect(ctx context.Context, path string, logger *slog.Logger) (*Servers, error) {
	clusterFile, err := identity.LoadClusterFile(path)
	if err != nil {
		return nil, err
	}
	s := &Servers{ClusterFile: clusterFile, Authority: identity.NewAuthority(clusterFile.Key)}
	s.Pool = link.NewPool(s.Authority.NewClientTLS())
	s.Client = clusterclient.New(clusterclient.Options{Pool: s.Pool, CoordinatorAddresses: clusterFile.CoordinatorAddresses, Logger: logger})
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if s.Directory, err = s.Client.WaitForDirectory(ctx); err != nil {
		s.Close()
		return nil, fmt.Errorf("read the directory from coordinators %v: %w", clusterFile.CoordinatorAddresses, err)
	}
	return s, nil
}

// GetPeerID returns the ID of the peer whose personal invitation has name.
func (s *Servers) GetPeerID(name string) uint64 { return s.Authority.DerivePeerID(name, nil) }

// Close closes the connections.
func (s *Servers) Close() {
	s.Client.Close()
	s.Pool.Close()
}
