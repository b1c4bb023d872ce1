// Package replicator sends a Raft leader's committed entries to its group's log stores.
//
// It reports facts about each store, from which the leader computes quorums. Each store has its own goroutine and
// reads the leader's log by itself, so a slow one delays no other, and nothing is queued for it. The groups that have
// a backlog for one store share its flowcontrol.Window.
package replicator

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/flowcontrol"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const defaultMinSnapshotIntervalBytes = 16 << 20

// The errors of Source.ReadEntries.
var (
	ErrCompacted   = errors.New("the entry is no longer in the leader's log")
	ErrUncommitted = errors.New("the leader has not committed the entry")
)

// Source is the leader's log and state. Its methods are called concurrently.
type Source interface {
	// ReadEntries returns the position at afterIndex, and the committed entries after it: about maxBytes of them, and
	// at least one if there is any.
	ReadEntries(ctx context.Context, afterIndex, maxBytes uint64) (previous *logstorepb.Position, entries []*logstorepb.Entry, err error)
	// OpenSnapshot fixes a view of the applied state.
	OpenSnapshot() (SnapshotReader, error)
}

// SnapshotReader streams a snapshot in chunks.
type SnapshotReader interface {
	Describe() *logstorepb.Snapshot
	// ReadChunk is flowcontrol.Stream.ReadChunk.
	ReadChunk(maxBytes int) (payload []byte, hasMore bool, err error)
	Close() error
}

// Pool returns the caller of an address. A *link.Pool is one.
type Pool interface {
	Get(address string) link.Caller
}

// NewWindows returns the flow control of one host's calls to the stores.
func NewWindows(pool Pool) *flowcontrol.Table {
	return flowcontrol.NewTable(func(ctx context.Context, address string) error {
		_, err := logstore.ConfirmMethod.Call(ctx, pool.Get(address), &logstorepb.ConfirmBatchRequest{})
		return err
	})
}

// Config describes one leadership.
type Config struct {
	GroupID   uint32
	Authority *logstorepb.Authority
	Pool      Pool
	// Confirmer and Windows are shared by all of the host's groups.
	Confirmer *Confirmer
	Windows   *flowcontrol.Table
	Logger    *slog.Logger
	Source    Source
	// Notify is called after a Progress has changed. It must not block.
	Notify func()
	// MinSnapshotIntervalBytes is the least size of the entries between a store's snapshots; the default is 16 MiB. A larger
	// snapshot waits for an eighth of its own size.
	MinSnapshotIntervalBytes uint64
}

// Progress is what the leader knows about one store.
type Progress struct {
	// SyncedIndex is the index through which the store has synced the leader's history, at the leader's ballot. It is
	// zero until the store has said so, and again once the store is found to have lost entries.
	SyncedIndex uint64
	// SnapshotIndex is zero unless the store awaits a snapshot in place of its log. It then needs no entry up to this index.
	SnapshotIndex uint64
	// ConfirmedRound is the highest round for which the store has confirmed the ballot.
	ConfirmedRound uint64
	// HigherBallot is the store's ballot if that supersedes the leader's, and otherwise zero.
	HigherBallot uint64
	// Relocation is the position of the store's relocation in its latest answer, or nil. A leader has applied that entry.
	Relocation *logstorepb.Position
	// Conflict is set for good once the store's log contradicts the leader's.
	Conflict error
	// Err is why the latest attempt to replicate failed. It is nil again once the store has caught up, and while it is catching up.
	Err     error
	HeardAt time.Time
}

// Replicator serves one leadership. Its methods are safe for concurrent use, and only Run blocks.
type Replicator struct {
	config                           Config
	commitIndex, appliedIndex, round atomic.Uint64
	storesChanged                    chan struct{}

	// mutex also guards each sender's progress.
	mutex            sync.Mutex
	senders          map[string]*sender
	unfillableStores []string
}

// New returns a Replicator without stores.
func New(config Config) *Replicator {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.MinSnapshotIntervalBytes = cmp.Or(config.MinSnapshotIntervalBytes, defaultMinSnapshotIntervalBytes)
	return &Replicator{config: config, storesChanged: make(chan struct{}, 1), senders: map[string]*sender{}}
}

// SetStores replaces the stores to which entries are sent. Addresses may repeat.
func (r *Replicator) SetStores(addresses []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.senders, func(address string, s *sender) bool {
		s.isStopped.Store(!slices.Contains(addresses, address))
		return s.isStopped.Load()
	})
	for _, address := range addresses {
		if r.senders[address] == nil {
			if r.senders[address] = newSender(r, address); r.round.Load() > 0 {
				r.config.Confirmer.addSender(r.senders[address])
			}
		}
	}
	syncutil.Notify(r.storesChanged)
}

// SetUnfillableStores replaces the stores that get entries, but no snapshot in place of a missing log.
func (r *Replicator) SetUnfillableStores(addresses []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unfillableStores = addresses
}

// Advance announces the leader's indexes. Source must already return the entries through commitIndex.
func (r *Replicator) Advance(commitIndex, appliedIndex uint64) {
	r.appliedIndex.Store(appliedIndex)
	if r.commitIndex.Swap(commitIndex) == commitIndex {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.senders {
		syncutil.Notify(s.commitAdvanced)
	}
}

// Confirm makes each store confirm the ballot by a request that is sent after this call. Rounds must not decrease, and
// one request serves all the rounds before it.
func (r *Replicator) Confirm(round uint64) {
	r.round.Store(round)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.senders {
		r.config.Confirmer.addSender(s)
	}
}

// GetProgress returns the progress of each store by address.
func (r *Replicator) GetProgress() map[string]Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	progress := make(map[string]Progress, len(r.senders))
	for address, s := range r.senders {
		progress[address] = s.describeProgress()
	}
	return progress
}

// Run replicates until ctx ends. It returns once every call of Source has.
func (r *Replicator) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer r.stopSenders()
	cancelBySender := map[*sender]context.CancelFunc{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.storesChanged:
		}
		r.mutex.Lock()
		for s, cancel := range cancelBySender {
			if r.senders[s.address] != s {
				cancel()
				delete(cancelBySender, s)
			}
		}
		for _, s := range r.senders {
			if cancelBySender[s] == nil {
				senderCtx, cancel := context.WithCancel(ctx)
				cancelBySender[s] = cancel
				goroutines.Go(func() { s.replicateLog(senderCtx) })
			}
		}
		r.mutex.Unlock()
	}
}

func (r *Replicator) stopSenders() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.senders {
		s.isStopped.Store(true)
	}
}
