package shardleader

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// fenceConfirmationLifetime is how long one confirmation of the leadership serves fences.
//
// A fence is safe without any: an old sequence only makes its change start again, and no other leader accepts its deadline.
// The confirmation makes a change fail before it is proposed if the shard has lost a quorum, so that it does not apply after the outage.
const fenceConfirmationLifetime = 250 * time.Millisecond

// fenceConfirmer saves most changes of a busy shard a round of heartbeats.
type fenceConfirmer struct {
	// confirmedAt is the start of a confirmation that succeeded, or nil.
	confirmedAt atomic.Pointer[time.Time]
}

// confirmRead is group.ConfirmLeadership before a read of keys, unless that is only a fence and can use an earlier confirmation.
func (f *fenceConfirmer) confirmRead(ctx context.Context, group Group, keys [][]byte) error {
	isFence, now := len(keys) == 1 && bytes.Equal(keys[0], wire.MakeNameKey(wire.NameTable_NAME_TABLE_CHANGE_LOG)), time.Now()
	if confirmedAt := f.confirmedAt.Load(); isFence && confirmedAt != nil && now.Sub(*confirmedAt) < fenceConfirmationLifetime {
		return nil
	}
	err := group.ConfirmLeadership(ctx)
	if err == nil {
		f.confirmedAt.Store(&now)
	}
	return err
}
