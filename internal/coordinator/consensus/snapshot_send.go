package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/background"
	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/protocol/flowcontrol"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	snapshotChunkTimeout = time.Minute
	// snapshotInstallTimeout applies to the last chunk, whose response waits for StateMachine.Load.
	snapshotInstallTimeout = 10 * time.Minute
	snapshotRetryInterval  = 500 * time.Millisecond
)

// startSnapshotTransfer sends the current state to a member in the background, unless a transfer to it is running.
func (r *replica) startSnapshotTransfer(address string, term uint64) {
	id := computeMemberID(address)
	if r.outgoingSnapshots[id] {
		return
	}
	r.outgoingSnapshots[id] = true
	r.goroutines.Go(func() {
		status, startTime := raft.SnapshotFinish, time.Now()
		if err := r.sendSnapshot(address, term); err == nil {
			r.logger.Info("snapshot sent", "member", address, "duration", time.Since(startTime))
		} else if r.ctx.Err() == nil {
			r.logger.Warn("snapshot not sent", "member", address, "error", err)
			status = raft.SnapshotFailure
			syncutil.Sleep(r.ctx, snapshotRetryInterval)
		}
		// An error here means that the replica has stopped.
		_ = r.callInLoop(r.ctx, func(r *replica) error {
			delete(r.outgoingSnapshots, id)
			r.node.ReportSnapshot(id, status)
			return nil
		})
	})
}

// openState returns a view of the state machine's keys, positioned at the first, and its description.
func (g *Group) openState() (*pebbleutil.Iterator, *consensuspb.AppliedState, error) {
	iterator, err := pebbleutil.NewIterator(g.db, nil)
	if err != nil {
		return nil, nil, err
	}
	state := &consensuspb.AppliedState{}
	if !iterator.SeekGE([]byte{appliedPrefix}) || iterator.Key()[0] != appliedPrefix {
		err = fmt.Errorf("key %#02x is missing", appliedPrefix)
	} else {
		err = proto.Unmarshal(iterator.Value(), state)
	}
	if err != nil {
		return nil, nil, errors.Join(err, iterator.Close())
	}
	iterator.SeekGE([]byte{firstStatePrefix})
	return iterator, state, nil
}

// sendSnapshot streams one iterator's view of the state.
func (g *Group) sendSnapshot(address string, term uint64) (err error) {
	var iterator *pebbleutil.Iterator
	defer func() {
		if iterator != nil {
			err = errors.Join(err, iterator.Close())
		}
	}()
	caller := link.WithBackground(g.host.config.Pool.Get(address))
	chunk := &consensuspb.SnapshotChunk{GroupId: g.id, TransferId: rand.Uint64(), Sender: g.host.config.Address, Term: term, FormatVersion: formatVersion}
	return g.host.transport.windows.GetWindow(address).SendStream(g.ctx, flowcontrol.Stream{
		Open: func() (err error) {
			iterator, chunk.State, err = g.openState()
			return err
		},
		ReadChunk: func(maxBytes int) ([]byte, bool, error) {
			return snapshotReader{Iterator: iterator, host: g.host}.ReadChunk(maxBytes)
		},
		SendChunk: func(ctx context.Context, payload []byte, isLast bool) error {
			chunk.IsLast = isLast
			_, _, err := snapshotMethod.CallWithPayload(ctx, caller, chunk, payload)
			chunk.Sequence++
			return err
		},
		ChunkTimeout: snapshotChunkTimeout, LastChunkTimeout: snapshotInstallTimeout,
	})
}

// recordsPerYield spaces the readings of the clock.
const recordsPerYield = 256

// readSnapshotPayload encodes keys and values from the iterator's position until the payload has maxBytes.
func (h *Host) readSnapshotPayload(kind background.Kind, iterator *pebbleutil.Iterator, maxBytes int) (payload []byte, err error) {
	h.config.Background.Run(kind, func(turn *background.Turn) {
		payload = make([]byte, 0, maxBytes+maxBytes/16)
		for count := 1; iterator.Valid() && len(payload) < maxBytes; iterator.Next() {
			var value []byte
			if value, err = iterator.ValueAndErr(); err != nil {
				return
			}
			payload = protowire.AppendBytes(protowire.AppendBytes(payload, iterator.Key()), value)
			if count++; count%recordsPerYield == 0 {
				turn.Yield()
			}
		}
		err = iterator.Error()
	})
	if err != nil {
		return nil, err
	}
	return payload, nil
}
