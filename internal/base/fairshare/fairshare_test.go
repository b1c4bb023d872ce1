package fairshare

import "testing"

func acquireAll(budget *Budget, client Client) (amount int64) {
	for budget.TryAcquire(client, 1) {
		amount++
	}
	return amount
}

func TestGreedyClientLeavesRoomForOthers(t *testing.T) {
	budget := Budget{Limit: 3300}
	first := acquireAll(&budget, 1)
	if second := acquireAll(&budget, 2); first != 3201 || second != 97 {
		t.Errorf("the clients got %d and %d; expected 3201 and 97", first, second)
	}
	if budget.TryAcquire(3, 3) || budget.TryAcquireWithin(3, 2, 3299) || !budget.TryAcquire(3, 2) {
		t.Error("a third client did not get exactly the remaining 2")
	}
	budget.Release(1, first)
	if again := acquireAll(&budget, 1); again != 3105 {
		t.Errorf("the first client got %d after its release; expected 3105", again)
	}
}
