package consensus

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// maxEntryBytes is the size at which an entry takes no more commands.
const maxEntryBytes = 256 << 10

// leadership is the state of one term as leader.
type leadership struct {
	term   uint64
	cancel context.CancelFunc

	// proposals wait, in index order, for their entry to be applied.
	proposals []requestBatch
	// unconfirmedReads wait for the one outstanding round of heartbeats, and confirmedReads for their index to be applied.
	unconfirmedReads []*request
	// readIndex is set once the voters have confirmed unconfirmedReads. They also wait for the stores.
	readIndex      uint64
	confirmedReads []requestBatch
	// readRound counts the batches of unconfirmedReads, so that a late answer for one cannot confirm the next.
	readRound uint64

	startTime time.Time
}

type requestBatch struct {
	index    uint64
	requests []*request
}

func (r *replica) beginLeadership() {
	ctx, cancel := context.WithCancel(r.ctx)
	r.leadership = &leadership{term: r.getTerm(), cancel: cancel, startTime: time.Now()}
	for i := range r.commitHistory {
		r.commitHistory[i] = r.log.applied.Index
	}
	r.logger.Info("leadership acquired", "term", r.getTerm())
	r.publishStatus()
	lead := r.host.config.Lead
	if lead == nil {
		return
	}
	previousDone, done := r.leadDone, make(chan struct{})
	r.leadDone = done
	r.goroutines.Go(func() {
		defer close(done)
		if previousDone != nil {
			<-previousDone
		}
		if ctx.Err() == nil {
			lead(ctx, r.Group)
		}
	})
}

func (r *replica) endLeadership() {
	ended := r.leadership
	if ended == nil {
		return
	}
	r.leadership = nil
	r.publishStatus()
	ended.cancel()
	r.logger.Info("leadership ended", "term", ended.term)
	err := r.newNotLeaderError(r.getLeaderAddress())
	r.finishRequests(ended.unconfirmedReads, err)
	for _, batch := range append(ended.proposals, ended.confirmedReads...) {
		r.finishRequests(batch.requests, err)
	}
}

func (g *Group) newNotLeaderError(leader string) error {
	message := fmt.Sprintf("%s is not the leader of group %d", g.host.config.Address, g.id)
	return &link.Error{Code: link.CodeNotLeader, Message: message, Redirect: leader}
}

// submitRequests passes the queued requests to Raft, or fails them on a replica that does not lead. They stay queued
// while a new leader applies its first entry.
func (r *replica) submitRequests() {
	if r.softState.RaftState != raft.StateLeader {
		r.markProposalsDue()
		if requests := append(r.takeRequests(&r.queuedProposals), r.takeRequests(&r.queuedReads)...); len(requests) > 0 {
			r.finishRequests(requests, cmp.Or(r.getHaltError(), r.newNotLeaderError(r.getLeaderAddress())))
		}
		return
	}
	if r.leadership == nil {
		return
	}
	if r.leadership.unconfirmedReads == nil {
		if r.leadership.unconfirmedReads = r.takeRequests(&r.queuedReads); r.leadership.unconfirmedReads != nil {
			r.leadership.readRound++
			r.gate.replicator.Confirm(r.leadership.readRound)
			r.requestReadIndex()
		}
	}
	// A proposal could not be synced before the running write ends, so waiting for that batches at little cost.
	// During a stall, proposals show whether the followers can commit without this replica.
	if (r.writer.running == nil || r.writer.isStalled()) && r.node.BasicStatus().LeadTransferee == raft.None {
		r.proposeCommands(r.takeRequests(&r.queuedProposals))
	}
}

// proposeCommands packs the requests' commands into entries.
func (r *replica) proposeCommands(requests []*request) {
	for index := r.log.last.Index + 1; len(requests) > 0; {
		batch, data := requestBatch{index: index}, []byte{formatVersion}
		for len(requests) > 0 && (len(batch.requests) == 0 || len(data)+requests[0].size <= maxEntryBytes) {
			if err := requests[0].ctx.Err(); err != nil {
				r.finishRequests(requests[:1], err)
			} else {
				data = protowire.AppendBytes(data, requests[0].command)
				batch.requests = append(batch.requests, requests[0])
			}
			requests = requests[1:]
		}
		if len(batch.requests) == 0 {
			return
		}
		if err := r.node.Propose(data); err != nil {
			r.finishRequests(batch.requests, r.newNotLeaderError(""))
			continue
		}
		r.leadership.proposals = append(r.leadership.proposals, batch)
		index++
	}
}

// finishProposals delivers the results of the entry at index, if this leader proposed it.
func (r *replica) finishProposals(index uint64, results []any) {
	proposals := r.leadership.proposals
	if len(proposals) == 0 || proposals[0].index != index {
		return
	}
	for i, request := range proposals[0].requests {
		request.result = results[i]
	}
	r.finishRequests(proposals[0].requests, nil)
	proposals[0] = requestBatch{}
	r.leadership.proposals = proposals[1:]
}

func (l *leadership) encodeReadContext() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, l.term), l.readRound)
}

// requestReadIndex asks Raft to confirm the unconfirmed reads, if there are any. It is repeated at every heartbeat,
// because Raft may never answer a request: it does not when the last other voter is removed meanwhile.
func (r *replica) requestReadIndex() {
	if r.leadership != nil && r.leadership.unconfirmedReads != nil && r.leadership.readIndex == 0 {
		r.node.ReadIndex(r.leadership.encodeReadContext())
	}
}

func (r *replica) handleReadStates(states []raft.ReadState) {
	for _, state := range states {
		if l := r.leadership; l != nil && l.unconfirmedReads != nil && bytes.Equal(state.RequestCtx, l.encodeReadContext()) {
			l.readIndex = state.Index
			r.confirmReads()
		}
	}
}

// confirmReads ends the outstanding round once both the voters and the stores have confirmed it.
func (r *replica) confirmReads() {
	l := r.leadership
	getRound := func(store string) uint64 { return r.gate.progress[store].ConfirmedRound }
	if l != nil && l.readIndex != 0 && recovery.ComputeQuorumValue(r.log.getLastMembership(), getRound) >= l.readRound {
		l.confirmedReads = append(l.confirmedReads, requestBatch{l.readIndex, l.unconfirmedReads})
		l.unconfirmedReads, l.readIndex = nil, 0
		r.finishReads()
	}
}

func (r *replica) finishReads() {
	reads := r.leadership.confirmedReads
	for len(reads) > 0 && reads[0].index <= r.log.applied.Index {
		r.finishRequests(reads[0].requests, nil)
		reads = reads[1:]
	}
	r.leadership.confirmedReads = reads
}
