package client

import (
	"fmt"
	"testing"
)

func TestRenewalsNeverEndTheVersionCheck(t *testing.T) {
	change := getChangeState(withIdempotencyKey(t.Context()))
	for index := range maxRenewalCount + 2 {
		if isAdopted := change.adoptVersion(&Error{Version: fmt.Sprint("state.", index)}); isAdopted != (index <= maxRenewalCount) {
			t.Fatalf("adoptVersion returned %v for version %d; expected the first and %d renewals to be adopted", isAdopted, index, maxRenewalCount)
		}
	}
	if change.versionCount != 1 {
		t.Errorf("versionCount is %d; expected 1", change.versionCount)
	}
}
