package namesim

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/shardleader"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

var errNotLeader = link.Errorf(link.CodeNotLeader, "the replica does not lead the shard")

// replica stands for a shard's Raft group during one term, and implements shardleader.Group. Its state is an indexed batch that
// is never committed, because a commit uses channels that belong to no synctest bubble.
type replica struct {
	*simulation
	index uint32
	batch *pebble.Batch
	shard *catalog.Shard
	// mux is nil until the leader serves.
	mux    *link.Mux
	leader *shardleader.Leader
	// term ends when the replica learns that it is deposed. Until then its leader runs on the state that it has.
	term      context.Context
	endTerm   context.CancelFunc
	isDeposed bool
	proposals []*proposal
	proposed  chan struct{}
}

type proposal struct {
	command []byte
	result  chan any
}

func (s *simulation) newReplica(index uint32, batch *pebble.Batch) *replica {
	r := &replica{simulation: s, index: index, batch: batch, shard: catalog.NewShard(), proposed: make(chan struct{}, 1)}
	r.term, r.endTerm = context.WithCancel(s.ctx)
	s.require(r.shard.Load(batch))
	return r
}

func (r *replica) copyState() *pebble.Batch {
	copied := r.database.NewIndexedBatch()
	r.require(copied.Apply(r.batch, nil))
	return copied
}

func (r *replica) Propose(ctx context.Context, command []byte) (any, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	added := &proposal{command, make(chan any, 1)}
	r.proposals = append(r.proposals, added)
	syncutil.Notify(r.proposed)
	select {
	case result := <-added.result:
		return result, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-r.term.Done():
		return nil, errNotLeader
	}
}

func (r *replica) commitProposals() {
	for r.term.Err() == nil {
		if len(r.proposals) == 0 {
			select {
			case <-r.proposed:
			case <-r.term.Done():
			}
			continue
		}
		if !r.sleep(r.drawLatency()+r.drawCommitDelay(r.index)) || r.isDeposed {
			return
		}
		next := r.proposals[0]
		r.proposals = r.proposals[1:]
		next.result <- r.applyCommand(next.command)
		r.injectFaultAfterCommit(r.index)
	}
}

func (r *replica) applyCommand(command []byte) any {
	result, err := r.shard.Apply(r.batch, command)
	r.require(err)
	r.shard.Publish()
	r.model.observeState(r.readState(r.model.getState()))
	return result
}

// ConfirmLeadership leaves a deposed replica waiting for a quorum, as a partition does.
func (r *replica) ConfirmLeadership(ctx context.Context) error {
	if !r.isDeposed {
		return ctx.Err()
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-r.term.Done():
		return errNotLeader
	}
}

func (r *replica) View(visit func(pebble.Reader) error) error { return visit(r.batch) }

// depose makes next the shard's replica. r learns that after staleTime, and next leads after electionTime.
func (r *replica) depose(next *replica, staleTime, electionTime time.Duration) {
	r.isDeposed, r.coordinator.replicas[r.index] = true, next
	r.goroutines.Go(func() { r.sleep(staleTime); r.endTerm() })
	r.goroutines.Go(func() {
		if r.sleep(electionTime) && !next.isDeposed {
			next.startLeader()
		}
	})
}

// changeLeader commits a random prefix of the unanswered proposals, as the next leader's log may have it.
func (r *replica) changeLeader() {
	next, staleTime := r.newReplica(r.index, r.copyState()), drawDuration(r.faultRandom, time.Millisecond, 8*time.Second)
	electionTime := drawDuration(r.faultRandom, 10*time.Millisecond, 2*time.Second)
	r.recordFault(faultLeaderChange, max(staleTime, electionTime), "shard %d has a new leader after %v; the former one runs for %v",
		r.index, electionTime.Round(time.Millisecond), staleTime.Round(time.Millisecond))
	r.depose(next, staleTime, electionTime)
	for _, inherited := range slices.Clone(r.proposals[:r.faultRandom.IntN(len(r.proposals)+1)]) {
		next.applyCommand(inherited.command)
	}
}
