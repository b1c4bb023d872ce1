package dashboard

import "testing"

func TestLeavingPeersAddNoCapacity(t *testing.T) {
	c := newMockCluster(t, 4)
	// The first has left, the second has gone offline with a copy, and the third is still online.
	for index, state := range []string{"departed", "departed", "online"} {
		c.rows[index].State, c.rows[index].Spec.IsLeaving = state, true
	}
	c.peerTotals[0].StoredBytes[c.rows[1].PeerId] = 10
	overview := fetchJSON[Overview](t, c, "overview")
	states, capacity := overview.PeersByState, overview.Capacity
	if states["left"] != 1 || states["departed"] != 1 || states["online"] != 2 || capacity.QuotaBytes != 1000 || capacity.FreeBytes != 900 || capacity.StoredBytes != 10 {
		t.Errorf("the states are %v, and the capacity %+v; expected 1 left, 1 departed, and only the last peer's quota", states, capacity)
	}
}
