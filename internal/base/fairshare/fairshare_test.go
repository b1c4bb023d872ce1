package fairshare

import "testing"

func acquireAll(budget *Budget, client Client) (amount int64) {
	for budget.TryAcquire(client, 1) {
		amount++
	}
	return amount
}

func TestGreedyClientLeavesRoomForOthers(t *testing.T) {
	budget := Budget{Limit: 1700}
	first := acquireAll(&budget, 1)
	if second := acquireAll(&budget, 2); first != 1601 || second != 94 {
		t.Errorf("the clients got %d and %d; expected 1601 and 94", first, second)
	}
	if budget.TryAcquire(3, 6) || !budget.TryAcquire(3, 5) {
		t.Error("a third client did not get exactly the remaining 5")
	}
	budget.Release(1, first)
	if again := acquireAll(&budget, 1); again != 1507 {
		t.Errorf("the first client got %d after its release; expected 1507", again)
	}
}
