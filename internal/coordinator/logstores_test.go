package coordinator

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestGroupStaysTrialUntilDirectoryIsKnown(t *testing.T) {
	production := &wire.Directory{Settings: &wire.Settings{IsTrial: new(false)}}
	if trial := (consensus.Status{IsTrial: true}); !isTrialGroup(nil, trial) || isTrialGroup(nil, consensus.Status{}) || isTrialGroup(production, trial) {
		t.Error("isTrialGroup differs from the directory, or without one from the group's log")
	}
}
