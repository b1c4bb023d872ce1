package wire

import (
	"cmp"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

var (
	// SyncTakedown is served by every shard's leader.
	SyncTakedown = link.Method[SyncTakedownRequest, SyncTakedownResponse]{ID: 540, Name: "SyncTakedown"}
	// AdvanceTakedown is served by a gateway.
	AdvanceTakedown = link.Method[AdvanceTakedownRequest, Empty]{ID: 541, Name: "AdvanceTakedown"}
)

// IsBlocking reports whether the file is refused. t may be nil.
func (t *Takedown) IsBlocking() bool { return t != nil && t.Stage != Takedown_STAGE_LIFTED }

// Follows reports whether t is a later state than other. nil precedes every state.
func (t *Takedown) Follows(other *Takedown) bool {
	return cmp.Or(cmp.Compare(t.GetNumber(), other.GetNumber()), cmp.Compare(t.GetStage(), other.GetStage())) > 0
}
