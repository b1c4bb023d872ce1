package peertable

import (
	"fmt"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestPeersOfOneComputerShareTheirGroupOnceUploadsRemainPossible(t *testing.T) {
	population := policy.NewPopulation(ConvertSettings(wire.NewDefaultSettings()))
	r := &PeerTable{computers: computerTable{isTrial: true}, table: Table{Population: population, indexes: map[uint64]policy.PeerIndex{}}}
	for step, declaration := range []struct {
		peerID, computerID uint64
		expectedGroupCount int
	}{
		{1, 10, 1}, {2, 10, 2}, {3, 10, 3}, {4, 20, 4}, // Two computers would be too few.
		{5, 0, 3}, {6, 0, 4}, {7, 10, 4},
		{7, 10, 4}, {1, 10, 4}, // New labels of one computer.
		{1, 30, 5}, {2, 20, 5}, {3, 0, 6},
	} {
		spec := &wire.PeerSpec{ComputerId: declaration.computerID, Network: fmt.Sprint("isp-", step), TimeZoneMinutes: new(int32(60 * step))}
		peer := r.putPeer(declaration.peerID, spec)
		r.table.Peers[peer.Index] = peer
		groups := map[int32]bool{}
		for _, peer := range r.table.Peers {
			groups[population.GetFactors(peer.Index).Group] = true
		}
		if len(groups) != declaration.expectedGroupCount {
			t.Fatalf("step %d leaves %d groups; expected %d", step, len(groups), declaration.expectedGroupCount)
		}
	}
}

// A restarted coordinator replays every declaration while all peers are unknown.
func TestComputerHasTheLabelsOfItsOnlinePeer(t *testing.T) {
	for _, onlineID := range []uint64{1, 2} {
		population := policy.NewPopulation(ConvertSettings(wire.NewDefaultSettings()))
		r := &PeerTable{computers: computerTable{isTrial: true}, table: Table{Population: population, indexes: map[uint64]policy.PeerIndex{}}}
		// Peers 3 and 4 declare what peers 1 and 2 of one computer do.
		for index, label := range []int32{1, 2, 1, 2, 3, 4} {
			spec := &wire.PeerSpec{ComputerId: uint64(max(index, 1)), Network: fmt.Sprint("isp-", label), TimeZoneMinutes: new(60 * label)}
			r.publish(r.putPeer(uint64(index+1), spec))
		}
		online := *r.table.Find(onlineID)
		population.Observe(online.Index, policy.Online, 0)
		r.publish(online)
		if group, expected := population.GetFactors(online.Index).Group, population.GetFactors(r.table.Find(onlineID+2).Index).Group; group != expected {
			t.Errorf("online peer %d has group %d; expected its own, %d", onlineID, group, expected)
		}
	}
}

func TestReturnOfPeerRestoresItsComputersGroup(t *testing.T) {
	population := policy.NewPopulation(ConvertSettings(wire.NewDefaultSettings()))
	r := &PeerTable{computers: computerTable{isTrial: true}, table: Table{Population: population, indexes: map[uint64]policy.PeerIndex{}}}
	setPresence := func(peerID uint64, observed policy.Presence) {
		peer := *r.table.Find(peerID)
		population.Observe(peer.Index, observed, 0)
		r.publish(peer)
	}
	// Peers 1, 2 and 3 are one computer. With the labels of peer 2, the three computers have only two groups.
	for index, label := range []int32{1, 2, 3, 2, 4} {
		spec := &wire.PeerSpec{ComputerId: uint64(max(index, 2)), Network: fmt.Sprint("isp-", label), TimeZoneMinutes: new(60 * label)}
		r.publish(r.putPeer(uint64(index+1), spec))
		setPresence(uint64(index+1), policy.Online)
	}
	for _, change := range []struct {
		offlineIDs []uint64
		name       string
	}{{[]uint64{1}, "peer 1"}, {[]uint64{1, 3}, "peers 1 and 3"}} {
		for _, observed := range []policy.Presence{policy.Offline, policy.Online} {
			for _, peerID := range change.offlineIDs {
				setPresence(peerID, observed)
			}
		}
		for peerID := uint64(2); peerID <= 3; peerID++ {
			if group, expected := population.GetFactors(r.table.Find(peerID).Index).Group, population.GetFactors(0).Group; group != expected {
				t.Errorf("after an absence of %s, peer %d has group %d; expected its computer's, %d", change.name, peerID, group, expected)
			}
		}
	}
}

func TestComputerAtSeveralAddressesIsOneChurnGroup(t *testing.T) {
	population := policy.NewPopulation(ConvertSettings(wire.NewDefaultSettings()))
	r := &PeerTable{computers: computerTable{isTrial: true}, table: Table{Population: population, indexes: map[uint64]policy.PeerIndex{}}}
	for step, declaration := range []struct {
		peerID, computerID, computerBootID uint64
		expectedGroupCount                 int
	}{
		{1, 10, 100, 1}, {2, 20, 200, 2}, {3, 30, 0, 3},
		{4, 11, 100, 3}, {5, 12, 100, 3}, // Other gateways see the first computer at other addresses.
		{1, 13, 100, 3}, {4, 10, 100, 3}, // Its peers move to other gateways.
		{1, 10, 101, 3}, {4, 11, 101, 3}, {5, 12, 101, 3}, // It restarts.
		{6, 20, 201, 3}, // The second computer restarts without its first peer.
		{7, 40, 400, 4}, {5, 50, 500, 5},
	} {
		r.publish(r.putPeer(declaration.peerID, &wire.PeerSpec{
			ComputerId: declaration.computerID, ComputerBootId: declaration.computerBootID,
			Network: fmt.Sprint("isp-", step), TimeZoneMinutes: new(int32(60 * step)),
		}))
		groups := map[int32]bool{}
		for _, peer := range r.table.Peers {
			groups[population.GetFactors(peer.Index).Group] = true
		}
		if len(groups) != declaration.expectedGroupCount {
			t.Fatalf("step %d leaves %d groups; expected %d", step, len(groups), declaration.expectedGroupCount)
		}
	}
	if _, isKept := r.computers.boots[100]; isKept {
		t.Error("boots keeps an entry without peers")
	}
}

// A lying program sends what several computers would, so each identity that it has enrolled can count as a group.
func TestFalseComputerIDsGiveAtMostOneGroupForEachIdentity(t *testing.T) {
	population := policy.NewPopulation(ConvertSettings(wire.NewDefaultSettings()))
	r := &PeerTable{table: Table{Population: population, indexes: map[uint64]policy.PeerIndex{}}}
	const declarationsPerIdentity = 4
	for step := range 3 * declarationsPerIdentity {
		identityCount := 1 + step/declarationsPerIdentity
		spec := &wire.PeerSpec{ComputerId: uint64(1 + step), Network: fmt.Sprint("isp-", step), TimeZoneMinutes: new(int32(60 * step))}
		r.publish(r.putPeer(uint64(identityCount), spec))
		groups := map[int32]bool{}
		for _, peer := range r.table.Peers {
			groups[population.GetFactors(peer.Index).Group] = true
		}
		if len(groups) != identityCount {
			t.Fatalf("%d declarations of %d identities give %d groups; expected one for each identity", step+1, identityCount, len(groups))
		}
	}
}
