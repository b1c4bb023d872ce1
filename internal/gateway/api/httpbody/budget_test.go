package httpbody

import (
	"errors"
	"testing"
)

func TestOneCredentialGetsHalfOfABudget(t *testing.T) {
	budget := &Budget{TotalBytes: 10}
	first, repeated, second, third := Charge{budget, "first", 0}, Charge{budget, "first", 0}, Charge{budget, "second", 0}, Charge{budget, "third", 0}
	expectAdmission := func(charge *Charge, byteCount int64, expected bool) {
		t.Helper()
		if err := charge.AddBytes(byteCount); (err == nil) != expected || err != nil && !errors.Is(err, ErrBudgetExhausted) {
			t.Errorf("%d bytes for %s returned %v; expected success: %t", byteCount, charge.AccessKey, err, expected)
		}
	}
	expectAdmission(&first, 5, true)
	expectAdmission(&repeated, 1, false)
	expectAdmission(&second, 5, true)
	expectAdmission(&third, 1, false)
	first.Release()
	expectAdmission(&repeated, 4, true)
	expectAdmission(&third, 1, true)
	for _, charge := range []*Charge{&first, &repeated, &second, &third} {
		charge.Release()
	}
	if budget.usedBytes != 0 || len(budget.bytesByCredential) != 0 {
		t.Errorf("the budget has %d bytes of %v; expected none", budget.usedBytes, budget.bytesByCredential)
	}
}
