package hub

import (
	"net"
	"testing"
)

func TestOneComputerWithSeveralInvitationsIsOneComputer(t *testing.T) {
	for _, test := range []struct {
		address, otherAddress string
		otherDigest           uint64
		expectedEqual         bool
	}{
		{"192.0.2.1", "192.0.2.1", 1, true},
		{"2001:db8::1", "2001:db8::2", 1, true},
		{"192.0.2.1", "192.0.2.1", 2, false},
		{"192.0.2.1", "203.0.113.1", 1, false},
		{"127.0.0.1", "127.0.0.1", 1, false},
		{"::1", "::1", 1, false},
		{"198.18.0.2", "198.18.0.3", 1, false},
	} {
		id := computeComputerID(1, 10, &net.TCPAddr{IP: net.ParseIP(test.address), Port: 1})
		otherID := computeComputerID(test.otherDigest, 20, &net.TCPAddr{IP: net.ParseIP(test.otherAddress), Port: 2})
		if (id == otherID) != test.expectedEqual {
			t.Errorf("%+v: the computer IDs are %d and %d", test, id, otherID)
		}
	}
}
