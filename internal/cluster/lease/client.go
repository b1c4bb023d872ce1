package lease

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A failed call is repeated after retryInterval while a lease is overdue, and otherwise after idleRetryInterval.
	retryInterval     = 100 * time.Millisecond
	idleRetryInterval = 500 * time.Millisecond
	// A shard has failed after failureCheckCount checks without a renewal, which outlast an election, or after firstFailureCheckCount
	// without any so far. Unlike the clock, a count of checks omits a pause of this process.
	checkInterval          = 250 * time.Millisecond
	failureCheckCount      = 10
	firstFailureCheckCount = 4
)

// Cluster reaches the coordinators. *clusterclient.Client implements it.
type Cluster interface {
	GetDirectory() *wire.Directory
	// GetPolledCoordinator returns a caller for long polls. With mayForward, another coordinator passes on a call that has no connection.
	GetPolledCoordinator(address string, mayForward bool) link.Caller
	// SetPresumedLeader makes a coordinator the first that calls to a group's leader try.
	SetPresumedLeader(groupID uint32, address string)
}

// ClientConfig is what a Client depends on. Its functions are never called concurrently, and must not block.
type ClientConfig struct {
	Kind       Kind
	Cluster    Cluster
	ShardCount uint32
	// Epoch and CacheCapacity are fields of wire.RenewLeasesRequest.
	Epoch         uint32
	CacheCapacity uint64
	// ApplyUpdate must drop what an update names before it returns.
	ApplyUpdate func(*wire.LeaseUpdate)
	// OnRenewal, if not nil, follows each renewal of a shard's lease.
	OnRenewal func(shard uint32)
	// Lapses counts the renewals that come after the end of their lease. Logger receives each shard's failure and return.
	Lapses prometheus.Counter
	Logger *slog.Logger
}

// Holding is a gateway's lease of one shard.
type Holding struct {
	expiry    syncutil.Lease
	hasFailed atomic.Bool

	// The Client's mutex guards the other fields.
	cursor          Cursor
	wasRenewed      bool
	remainingChecks int
}

// IsValid reports whether the gateway has applied every change that the shard's leader may have stopped waiting for.
func (h *Holding) IsValid() bool { return h.expiry.IsValid() }

// IsValidAt is IsValid at a result of time.Now.
func (h *Holding) IsValidAt(now time.Time) bool { return h.expiry.IsValidAt(now) }

// HasFailed reports whether no coordinator is reachable, or none has renewed the lease for longer than an election takes.
func (h *Holding) HasFailed() bool { return h.hasFailed.Load() }

// Client keeps one gateway's leases of one kind.
type Client struct {
	config    ClientConfig
	gatewayID uint64
	holdings  []Holding

	mutex sync.Mutex
	// streams is keyed by the coordinator's address.
	streams map[string]*stream
}

// stream is the long poll of one coordinator.
type stream struct {
	address string
	cancel  context.CancelFunc
	// hasFailed is set if the last call did, before its timeout. The Client's mutex guards it.
	hasFailed bool
	clock     remoteClock
}

// NewClient returns a Client without leases.
func NewClient(config ClientConfig) *Client {
	return &Client{config: config, gatewayID: rand.Uint64() | 1, holdings: make([]Holding, config.ShardCount)}
}

// GetGatewayID returns the ID under which the leaders know this Client.
func (c *Client) GetGatewayID() uint64 { return c.gatewayID }

// GetHolding returns a shard's lease.
func (c *Client) GetHolding(shard uint32) *Holding { return &c.holdings[shard] }

// Run renews the leases until ctx ends. It may be called again once it has returned.
func (c *Client) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	c.mutex.Lock()
	c.streams = map[string]*stream{}
	for shard := range c.holdings {
		c.holdings[shard].wasRenewed, c.holdings[shard].remainingChecks = false, firstFailureCheckCount
	}
	c.mutex.Unlock()
	for directory := (*wire.Directory)(nil); ; c.checkRenewals() {
		if current := c.config.Cluster.GetDirectory(); current != directory {
			directory = current
			c.updateStreams(ctx, directory.ListCoordinators(), &goroutines)
		}
		if !syncutil.Sleep(ctx, syncutil.GetTimeToTick(checkInterval)) {
			return
		}
	}
}

func (c *Client) updateStreams(ctx context.Context, addresses []string, goroutines *sync.WaitGroup) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for address, s := range c.streams {
		if !slices.Contains(addresses, address) {
			s.cancel()
			delete(c.streams, address)
		}
	}
	for _, address := range addresses {
		if c.streams[address] == nil {
			ctx, cancel := context.WithCancel(ctx)
			s := &stream{address: address, cancel: cancel, clock: remoteClock{leaseDuration: c.config.Kind.Duration}}
			c.streams[address] = s
			goroutines.Go(func() { c.runStream(ctx, s) })
		}
	}
}

func (c *Client) checkRenewals() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for shard := range c.holdings {
		if c.holdings[shard].remainingChecks--; c.holdings[shard].remainingChecks == 0 {
			c.recordFailure(shard, "no coordinator has renewed the lease")
		}
	}
}

// recordFailure requires c.mutex.
func (c *Client) recordFailure(shard int, cause any) {
	if !c.holdings[shard].hasFailed.Swap(true) {
		c.config.Logger.Warn("shard leader is unreachable", "shard", shard, "error", cause)
	}
}

func (c *Client) runStream(ctx context.Context, s *stream) {
	// A coordinator that renews nothing is worth no forwarding, unless a lease is overdue.
	for mayForward := true; ; {
		request, sentAt := c.buildRequest(s), time.Now()
		callContext, cancel := link.WithProgressTimeout(ctx, c.config.Kind.callTimeout)
		response, err := c.config.Kind.Method.Call(callContext, c.config.Cluster.GetPolledCoordinator(s.address, mayForward), request)
		if cancel(); ctx.Err() != nil {
			return
		}
		if err == nil {
			err = c.applyResponse(s, request, sentAt, response)
		}
		if mayForward = len(response.GetRenewedShards()) > 0; err == nil {
			continue
		}
		if mayForward = c.recordStreamFailure(s, err, time.Since(sentAt)); mayForward {
			syncutil.Sleep(ctx, retryInterval)
		} else {
			syncutil.Sleep(ctx, idleRetryInterval)
		}
	}
}

func (c *Client) buildRequest(s *stream) *wire.RenewLeasesRequest {
	s.clock.dropSteppedReadings(measureClockStep)
	request := &wire.RenewLeasesRequest{
		GatewayId: c.gatewayID, CursorIds: make([]uint64, len(c.holdings)), CursorCounts: make([]uint64, len(c.holdings)),
		ClockId: s.clock.id, EarliestNs: int64(s.clock.getEarliest()), Epoch: c.config.Epoch, CacheCapacity: c.config.CacheCapacity,
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for shard := range c.holdings {
		request.CursorIds[shard], request.CursorCounts[shard] = c.holdings[shard].cursor.ID, c.holdings[shard].cursor.Count
	}
	return request
}

// recordStreamFailure reports whether any lease is overdue. A call that has lasted for its timeout may have spanned a pause of this
// process, so it leaves the failure to checkRenewals.
func (c *Client) recordStreamFailure(s *stream, err error, callDuration time.Duration) (isOverdue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.hasFailed = callDuration < c.config.Kind.callTimeout
	haveAllFailed := true
	for _, other := range c.streams {
		haveAllFailed = haveAllFailed && other.hasFailed
	}
	for shard := range c.holdings {
		if haveAllFailed {
			c.recordFailure(shard, err)
		}
		h := &c.holdings[shard]
		isOverdue = isOverdue || h.HasFailed() || !h.IsValid() || h.remainingChecks <= failureCheckCount/2
	}
	return isOverdue
}

// shardAnswer is one shard's part of a response. update is nil without changes, and expiry is zero without a lease.
type shardAnswer struct {
	update *wire.LeaseUpdate
	expiry time.Time
}

func (c *Client) parseResponse(s *stream, sentAt time.Time, response *wire.RenewLeasesResponse) ([]shardAnswer, error) {
	if len(response.RenewedShards) != len(response.StartOffsetsNs) || slices.ContainsFunc(response.RenewedShards, func(shard uint32) bool { return shard >= c.config.ShardCount }) ||
		slices.ContainsFunc(response.Updates, func(update *wire.LeaseUpdate) bool { return update.Shard >= c.config.ShardCount }) {
		return nil, fmt.Errorf("coordinator %s renewed the shards %v with %d start times; expected one for each, and only shards below %d",
			s.address, response.RenewedShards, len(response.StartOffsetsNs), c.config.ShardCount)
	}
	answers, duration, arrival := make([]shardAnswer, c.config.ShardCount), time.Duration(response.LeaseMs)*time.Millisecond, time.Duration(response.ArrivalNs)
	s.clock.addReading(response.ClockId, sentAt, arrival)
	s.clock.dropSteppedReadings(measureClockStep)
	for index, shard := range response.RenewedShards {
		if start, isKnown := s.clock.convertTime(arrival + time.Duration(response.StartOffsetsNs[index])); isKnown {
			answers[shard].expiry = start.Add(duration)
		}
	}
	for _, update := range response.Updates {
		answers[update.Shard].update = update
	}
	return answers, nil
}

func (c *Client) applyResponse(s *stream, request *wire.RenewLeasesRequest, sentAt time.Time, response *wire.RenewLeasesResponse) error {
	answers, err := c.parseResponse(s, sentAt, response)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s.hasFailed = false
	for shard, answer := range answers {
		// Another coordinator's response may have moved the cursor since the request.
		if c.holdings[shard].cursor == (Cursor{request.CursorIds[shard], request.CursorCounts[shard]}) {
			c.applyAnswer(uint32(shard), answer, s.address)
		}
	}
	return nil
}

// applyAnswer requires c.mutex.
func (c *Client) applyAnswer(shard uint32, answer shardAnswer, leaderAddress string) {
	h := &c.holdings[shard]
	hasLapsed := !answer.expiry.IsZero() && h.wasRenewed && !h.IsValid()
	if update := answer.update; update != nil {
		if update.CursorId != h.cursor.ID {
			// The earlier lease covers nothing that is cached under the new cursor.
			h.expiry.Renew(time.Time{})
		}
		c.config.ApplyUpdate(update)
		h.cursor = Cursor{update.CursorId, update.CursorCount}
	}
	if answer.expiry.IsZero() {
		return
	}
	if h.expiry.Renew(answer.expiry); hasLapsed {
		c.config.Lapses.Inc()
	}
	if h.wasRenewed, h.remainingChecks = true, failureCheckCount; h.hasFailed.Swap(false) {
		c.config.Logger.Info("shard leader is reachable", "shard", shard)
	}
	if c.config.Cluster.SetPresumedLeader(wire.GetShardGroup(shard), leaderAddress); c.config.OnRenewal != nil {
		c.config.OnRenewal(shard)
	}
}
