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
		id := computeComputerID(1, 10, &net.TCPAddr{IP: net.ParseIP(test.address), Port: 1}, true)
		otherID := computeComputerID(test.otherDigest, 20, &net.TCPAddr{IP: net.ParseIP(test.otherAddress), Port: 2}, true)
		if (id == otherID) != test.expectedEqual {
			t.Errorf("%+v: the computer IDs are %d and %d", test, id, otherID)
		}
	}
}

func TestContainersOfOneKernelAreOneComputer(t *testing.T) {
	c := startCluster(t, 1, longHeartbeat)
	var bootIDs [2]uint64
	for index, name := range []string{"first", "second"} {
		g, p := c.gateways[0], c.newPeer(name)
		p.hello.ComputerDigest, p.hello.ComputerBootDigest = uint64(1+index), 7
		p.connect(g.proxy)
		_, presence := g.GetPeer(p.id)
		bootIDs[index] = presence.GetSpec().GetComputerBootId()
	}
	if bootIDs[0] == 0 || bootIDs[0] != bootIDs[1] {
		t.Errorf("two containers with their own host names have the boot IDs %v; expected one that is not 0", bootIDs)
	}
}

func TestComputerBootIDIsIndependentOfAddress(t *testing.T) {
	address := &net.TCPAddr{IP: net.ParseIP("192.0.2.1")}
	id := computeComputerBootID(2, address, true)
	if otherID := computeComputerBootID(2, &net.TCPAddr{IP: net.ParseIP("2001:db8::1")}, true); id == 0 || otherID != id {
		t.Errorf("one computer has the boot IDs %d and %d", id, otherID)
	}
	if computeComputerBootID(3, address, true) == id {
		t.Error("a clone has the computer's boot ID")
	}
	for name, actual := range map[string]uint64{
		"no bootDigest": computeComputerBootID(0, address, true),
		"loopback":      computeComputerBootID(2, &net.TCPAddr{IP: net.IPv6loopback}, true),
		"test network":  computeComputerBootID(2, &net.TCPAddr{IP: net.ParseIP("198.18.0.2")}, true),
	} {
		if actual != 0 {
			t.Errorf("%s: the boot ID is %d; expected 0", name, actual)
		}
	}
}
