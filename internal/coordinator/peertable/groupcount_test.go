package peertable

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestPlacementSpansGroupsThatAcknowledgementNeeds(t *testing.T) {
	if policy.RequiredGroupCount != wire.AcknowledgementGroups {
		t.Errorf("policy.RequiredGroupCount is %d; expected %d", policy.RequiredGroupCount, wire.AcknowledgementGroups)
	}
}

func TestPlacementLeavesReserveThatPeersCompactFor(t *testing.T) {
	if policy.RepairReserveDivisor != wire.RepairReserveDivisor {
		t.Errorf("policy.RepairReserveDivisor is %d; expected %d", policy.RepairReserveDivisor, wire.RepairReserveDivisor)
	}
}
