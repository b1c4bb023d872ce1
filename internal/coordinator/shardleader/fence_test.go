package shardleader

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// quorumGroup confirms its leadership while it has a quorum.
type quorumGroup struct {
	Group
	hasQuorum bool
}

func (g quorumGroup) ConfirmLeadership(context.Context) error {
	if !g.hasQuorum {
		return errors.New("no quorum")
	}
	return nil
}

func TestOnlyFenceUsesRecentConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fence, object := wire.MakeNameKey(wire.NameTable_NAME_TABLE_CHANGE_LOG), wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, "bucket", "key")
		var confirmer fenceConfirmer
		for index, step := range []struct {
			delay               time.Duration
			keys                [][]byte
			hasQuorum, isServed bool
		}{
			{0, [][]byte{fence}, false, false}, {0, [][]byte{fence}, true, true}, {0, [][]byte{object}, false, false}, {0, [][]byte{fence, object}, false, false},
			{fenceConfirmationLifetime - 1, [][]byte{fence}, false, true}, {1, [][]byte{fence}, false, false},
		} {
			time.Sleep(step.delay)
			if err := confirmer.confirmRead(t.Context(), quorumGroup{hasQuorum: step.hasQuorum}, step.keys); (err == nil) != step.isServed {
				t.Errorf("step %d returned %v; expected to be served: %v", index, err, step.isServed)
			}
		}
	})
}
