package consensus

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/logstore/replicator"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// MaxCommandBytes is the size of the largest command.
const MaxCommandBytes = 12 << 20

// Propose and ConfirmLeadership return CodeOverloaded while a group's unfinished requests exceed either limit.
const (
	maxPendingRequests = 1 << 16
	maxPendingBytes    = 128 << 20
)

// inboxCapacity bounds the received messages that wait for the Raft loop. More are dropped, and Raft resends them.
const inboxCapacity = 4096

// Status is a replica's view of its group.
type Status struct {
	// Leader is the presumed leader's address, or empty.
	Leader string
	// IsLeader is true while the replica leads and has applied an entry of its term.
	IsLeader bool
	// Recovering is true until the replica's log is known to contain everything that it may have acknowledged.
	Recovering bool
	// HasState is false until an empty replica receives its snapshot.
	HasState           bool
	Term, AppliedIndex uint64
	// RequiredIndex is the last entry that could be applied lagTimeout ago, as far as this replica knows. A replica or store without it is lagging.
	RequiredIndex    uint64
	Voters, Learners []string
	// Ballot is the highest that the replica has synced.
	Ballot uint64
	// TrustedBallot is the latest ballot of the applied history whose cold start needed Config.TrustDisk, or zero.
	TrustedBallot uint64
	// Stores are the group's log stores. During a change, OldStores are the previous ones.
	Stores, OldStores []string
	// IsTrial is the value of SetStores that the log has.
	IsTrial bool
	// StoreProgress is set on Raft's leader. The caller must not modify it.
	StoreProgress map[string]replicator.Progress
	// IsRestored is true from RestoreFromStores, which leaves one voter, until the next change of members or stores.
	IsRestored bool
	// WaitReason says why the replica cannot recover or, as the leader, cannot apply. It is usually empty.
	WaitReason string
	// HaltReason is not empty if the group is halted.
	HaltReason string
	// LossBallot is the ballot of the accepted loss with which the applied history begins, or zero.
	LossBallot uint64

	// last is the end of the log, and ballotStarts has the first entry of each of its latest ballots.
	last         entryID
	ballotStarts []*logstorepb.Position
}

// Group is a host's replica of one Raft group.
type Group struct {
	host         *Host
	id           uint32
	logger       *slog.Logger
	db           *pebble.DB
	monitor      *storageMonitor
	stateMachine StateMachine
	replica      *replica

	ctx    context.Context
	cancel context.CancelFunc

	inbox  chan inboundMessage
	calls  chan func(*replica) error
	wakeup chan struct{}
	// storeWakeup announces progress of the stores.
	storeWakeup chan struct{}
	// closed is closed after the database.
	closed chan struct{}

	intendedMembership atomic.Pointer[logstorepb.Configuration]
	intendedStores     atomic.Pointer[intendedStores]
	isColdStarting     atomic.Bool
	// slowdown is the latest result of computeSlowdown.
	slowdown atomic.Int32
	receiver snapshotReceiver
	exports  exportTable

	// databaseMutex is held exclusively to install a snapshot and to close db.
	databaseMutex sync.RWMutex
	isClosed      bool

	statusMutex   sync.Mutex
	status        Status
	appliedEntry  entryID
	appliedHash   [sha256.Size]byte
	isConfirmed   atomic.Bool
	storageStatus atomic.Pointer[storageStatus]

	queueMutex                   sync.Mutex
	queuedProposals, queuedReads requestQueue
	pendingCount, pendingBytes   int
}

// requestQueue has the requests that the Raft loop has yet to take.
type requestQueue struct {
	requests []*request
	// isDue is false while all of them are background requests.
	isDue bool
}

// request is a call of Propose or ConfirmLeadership.
type request struct {
	ctx     context.Context
	command []byte
	size    int
	result  any
	err     error
	done    chan struct{}
}

func newGroup(host *Host, id uint32, db *database, origin replicaOrigin) (*Group, error) {
	g := &Group{
		host: host, id: id, db: db.DB, monitor: db.monitor,
		logger:       host.config.Logger.With("group", id),
		stateMachine: host.config.NewStateMachine(id),
		inbox:        make(chan inboundMessage, inboxCapacity),
		calls:        make(chan func(*replica) error),
		wakeup:       make(chan struct{}, 1),
		storeWakeup:  make(chan struct{}, 1),
		closed:       make(chan struct{}),
	}
	var err error
	if g.replica, err = newReplica(g, origin); err != nil {
		return nil, err
	}
	if err := g.stateMachine.Load(g.db); err != nil {
		return nil, err
	}
	g.ctx, g.cancel = context.WithCancel(host.ctx)
	g.storageStatus.Store(&storageStatus{checkedAt: time.Now()})
	g.replica.publishStatus()
	return g, nil
}

// run drives the replica until it stops, and closes it. It returns the membership that removed the replica, if one did.
func (g *Group) run() (*logstorepb.Configuration, error) {
	err := g.replica.runLoop()
	if err != nil {
		g.logger.Error("replica failed", "error", err)
	}
	g.cancel()
	g.replica.stop()
	return g.replica.tombstone, errors.Join(err, g.discardStagedSnapshot(), g.closeDatabase())
}

func (g *Group) closeDatabase() error {
	g.databaseMutex.Lock()
	defer g.databaseMutex.Unlock()
	g.isClosed = true
	defer close(g.closed)
	return g.db.Close()
}

// ID returns the group's ID.
func (g *Group) ID() uint32 { return g.id }

// StateMachine returns the replica's state machine.
func (g *Group) StateMachine() StateMachine { return g.stateMachine }

// Done returns a channel that is closed when the replica stops, because it was removed or the host stopped.
func (g *Group) Done() <-chan struct{} { return g.ctx.Done() }

// IsStopped reports whether Done is closed.
func (g *Group) IsStopped() bool { return g.ctx.Err() != nil }

// GetStatus returns the replica's current status.
func (g *Group) GetStatus() Status {
	g.statusMutex.Lock()
	status := g.status
	g.statusMutex.Unlock()
	status.Voters, status.Learners = slices.Clone(status.Voters), slices.Clone(status.Learners)
	return status
}

// IsConfirmed reports whether the published state includes every command that was committed before this process started.
// Until then the state may be that of an old disk. Once true, it stays true.
func (g *Group) IsConfirmed() bool { return g.isConfirmed.Load() }

// Propose replicates command and returns the result of applying it. The caller must not modify command afterwards.
//
// A replica that does not lead, or that loses the leadership first, returns CodeNotLeader. After that error, or the
// end of ctx, the command may still be applied. A command whose ctx derives from Lead's is appended only in that term.
// Commands are applied in the order of the calls.
func (g *Group) Propose(ctx context.Context, command []byte) (any, error) {
	if len(command) > MaxCommandBytes {
		return nil, link.Errorf(link.CodeInvalid, "command has %d bytes; the maximum is %d", len(command), MaxCommandBytes)
	}
	return g.submitRequest(ctx, &g.queuedProposals, command, ctx.Value(backgroundKey{}) == nil)
}

type backgroundKey struct{}

// WithBackground lets a command that is proposed with the result wait for the next other command or heartbeat, so that several
// share one entry, which costs much more than a small command does. The order of the commands stays that of the calls.
func WithBackground(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

// ConfirmLeadership returns nil once quorums of voters and stores have confirmed, after the call began, that this replica
// leads, and the state machine has published every command committed before the call. Concurrent calls share one round of heartbeats.
func (g *Group) ConfirmLeadership(ctx context.Context) error {
	_, err := g.submitRequest(ctx, &g.queuedReads, nil, true)
	return err
}

func (g *Group) submitRequest(ctx context.Context, queue *requestQueue, command []byte, isDue bool) (any, error) {
	request := &request{ctx: ctx, command: command, size: len(command), done: make(chan struct{})}
	g.queueMutex.Lock()
	if count, size := g.pendingCount, g.pendingBytes; count >= maxPendingRequests || size+request.size > maxPendingBytes {
		g.queueMutex.Unlock()
		return nil, link.Errorf(link.CodeOverloaded, "group %d has %d unfinished requests of %d bytes", g.id, count, size)
	}
	g.pendingCount++
	g.pendingBytes += request.size
	wasDue := queue.isDue
	queue.requests, queue.isDue = append(queue.requests, request), wasDue || isDue
	g.queueMutex.Unlock()
	if isDue && !wasDue {
		syncutil.Notify(g.wakeup)
	}
	if g.ctx.Err() != nil { // the loop may have drained the queue for the last time
		return nil, g.newNotLeaderError("")
	}
	select {
	case <-request.done:
		return request.result, request.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// takeRequests returns nil unless the queue is due.
func (g *Group) takeRequests(queue *requestQueue) (requests []*request) {
	g.queueMutex.Lock()
	defer g.queueMutex.Unlock()
	if queue.isDue {
		requests, *queue = queue.requests, requestQueue{}
	}
	return requests
}

// markProposalsDue ends the wait of the background commands.
func (g *Group) markProposalsDue() {
	g.queueMutex.Lock()
	defer g.queueMutex.Unlock()
	g.queuedProposals.isDue = len(g.queuedProposals.requests) > 0
}

func (g *Group) finishRequests(requests []*request, err error) {
	if len(requests) == 0 {
		return
	}
	g.queueMutex.Lock()
	g.pendingCount -= len(requests)
	for _, request := range requests {
		g.pendingBytes -= request.size
	}
	g.queueMutex.Unlock()
	for _, request := range requests {
		request.err = err
		close(request.done)
	}
}

// View calls read with the replica's database, which is neither replaced by a snapshot nor closed until read returns.
// Commands are still applied meanwhile, so use one iterator for a consistent view of several keys. Calls must not nest,
// and read must not wait for Propose or ConfirmLeadership.
func (g *Group) View(read func(reader pebble.Reader) error) error {
	g.databaseMutex.RLock()
	defer g.databaseMutex.RUnlock()
	if g.isClosed {
		return g.newClosedError()
	}
	return read(g.db)
}

// SetMembers sets the membership toward which this replica moves the group, one member at a time, whenever it leads.
// It transfers the leadership to voters[0] while that member is healthy. An invalid membership is logged and ignored.
func (g *Group) SetMembers(voters, learners []string) {
	membership := &logstorepb.Configuration{Voters: slices.Clone(voters), Learners: slices.Clone(learners)}
	if err := validateMembership(membership); err != nil {
		g.logger.Error("ignoring the intended membership", "error", err)
		return
	}
	g.intendedMembership.Store(membership)
}

// callInLoop runs function in the Raft loop and waits for it. An error from function is fatal to the host.
func (g *Group) callInLoop(ctx context.Context, function func(*replica) error) error {
	result := make(chan error, 1)
	call := func(r *replica) error {
		err := g.newClosedError() // the result if function panics
		defer func() { result <- err }()
		err = function(r)
		return err
	}
	select {
	case g.calls <- call:
		return <-result
	case <-ctx.Done():
		return ctx.Err()
	case <-g.ctx.Done():
		return g.newClosedError()
	}
}

func (g *Group) newClosedError() error {
	return link.Errorf(link.CodeUnavailable, "the replica of group %d on %s is closed", g.id, g.host.config.Address)
}
