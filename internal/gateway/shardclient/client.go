// Package shardclient makes a gateway's calls to the leaders of the catalog's shards, and batches its reports about copies.
// All methods are safe for concurrent use.
package shardclient

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	directoryTimeout = 2 * time.Second
	// CallTimeout outlasts a leader election, and bounds the time to refuse an upload without a quorum.
	CallTimeout = 4500 * time.Millisecond
)

// Cluster reaches the coordinators. *clusterclient.Client implements it.
type Cluster interface {
	WaitForDirectory(ctx context.Context) (*wire.Directory, error)
	GetLeader(groupID uint32) link.Caller
}

// Config is what a Client depends on.
type Config struct {
	Cluster Cluster
	// Context ends the work that runs through StartGoroutine.
	Context        context.Context
	StartGoroutine func(func())
	// Reports has the label "kind".
	Reports        *prometheus.CounterVec
	DroppedReports prometheus.Counter
	Logger         *slog.Logger
}

// Client takes the number of shards from the first directory.
type Client struct {
	config     Config
	shards     atomic.Pointer[[]*Shard]
	shardsOnce sync.Once
}

// Shard is one of the catalog's shards.
type Shard struct {
	Index   uint32
	client  *Client
	reports *reportQueue
}

// New returns a Client. It does not wait for the coordinators.
func New(config Config) *Client { return &Client{config: config} }

// ListShards returns the shards by index. The caller must not modify the result.
func (c *Client) ListShards(ctx context.Context) ([]*Shard, error) {
	if shards := c.shards.Load(); shards != nil {
		return *shards, nil
	}
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	directory, err := c.config.Cluster.WaitForDirectory(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: no coordinator has sent the cluster directory: %w", fetch.ErrUnavailable, err)
	}
	c.shardsOnce.Do(func() {
		shards := make([]*Shard, directory.GetSettings().GetShardCount())
		for index := range shards {
			s := &Shard{Index: uint32(index), client: c}
			shards[index], s.reports = s, newReportQueue(s)
			c.config.StartGoroutine(s.reports.sendBatches)
		}
		c.shards.Store(&shards)
	})
	return *c.shards.Load(), nil
}

// GetFileShard returns the shard that has a file's record.
func (c *Client) GetFileShard(ctx context.Context, id crypt.FileID) (*Shard, error) {
	shards, err := c.ListShards(ctx)
	if err != nil {
		return nil, err
	}
	return shards[wire.GetFileShard(id, uint32(len(shards)))], nil
}

// DescribeFile returns a file's copies on record, or locate.ErrNotFound.
func (c *Client) DescribeFile(ctx context.Context, id crypt.FileID) (*wire.ListCopiesResponse, error) {
	shard, err := c.GetFileShard(ctx, id)
	if err != nil {
		return nil, err
	}
	answer, err := Call(ctx, shard, wire.ListCopies, &wire.LookupRequest{Shard: shard.Index, FileId: id[:], Linearizable: true})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", fetch.ErrUnavailable, err)
	}
	if !answer.Found {
		return nil, locate.ErrNotFound
	}
	return answer, nil
}

// GetLeader returns a caller for the shard's leader.
func (s *Shard) GetLeader() link.Caller {
	return s.client.config.Cluster.GetLeader(wire.GetShardGroup(s.Index))
}

// CallError is a failed call to a shard's leader.
type CallError struct {
	Method string
	Shard  uint32
	Cause  error
}

func (e *CallError) Error() string {
	return fmt.Sprintf("%s on the leader of shard %d: %v", e.Method, e.Shard, e.Cause)
}

func (e *CallError) Unwrap() error { return e.Cause }

// Call calls a shard's leader for at most CallTimeout. Its error is a *CallError.
func Call[Request, Response any](ctx context.Context, shard *Shard, method link.Method[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	answer, err := method.Call(ctx, shard.GetLeader(), request)
	if err != nil {
		return nil, &CallError{Method: method.Name, Shard: shard.Index, Cause: err}
	}
	return answer, nil
}
