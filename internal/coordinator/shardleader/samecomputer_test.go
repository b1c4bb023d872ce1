package shardleader

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestLeaveFindsSiblingAtAnotherAddress(t *testing.T) {
	leaving := &wire.PeerSpec{ComputerId: 1, ComputerBootId: 2}
	for name, test := range map[string]struct {
		spec, other *wire.PeerSpec
		expected    bool
	}{
		"another address":  {leaving, &wire.PeerSpec{ComputerId: 3, ComputerBootId: 2}, true},
		"earlier boot":     {leaving, &wire.PeerSpec{ComputerId: 1, ComputerBootId: 4}, true},
		"another computer": {leaving, &wire.PeerSpec{ComputerId: 3, ComputerBootId: 4}, false},
		"no boot IDs":      {&wire.PeerSpec{ComputerId: 1}, &wire.PeerSpec{ComputerId: 3}, false},
		"no specs":         {nil, nil, false},
	} {
		if actual := isSameComputer(test.spec, test.other); actual != test.expected {
			t.Errorf("%s: isSameComputer is %t; expected %t", name, actual, test.expected)
		}
	}
}
