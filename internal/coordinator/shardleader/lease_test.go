package shardleader

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestDeleteWaitsForLeases(t *testing.T) {
	const gatewayID, leaseWait = 7, leaseDuration + leaseDuration/10
	renewForever := func(t *testing.T, table *leaseTable) {
		for t.Context().Err() == nil {
			table.renew(gatewayID)
			select {
			case <-t.Context().Done():
			case <-time.After(time.Second):
			}
		}
	}
	for name, test := range map[string]struct {
		age, expectedWait time.Duration
		gateway           func(*testing.T, *leaseTable)
	}{
		"leases of an earlier leader": {time.Second, leaseWait - time.Second, nil},
		"no gateway":                  {leaseWait, 0, nil},
		"silent gateway":              {leaseWait, leaseWait, func(*testing.T, *leaseTable) {}},
		"renewals without confirming": {leaseWait, leaseWait, renewForever},
		"confirming gateway": {leaseWait, 2 * time.Second, func(_ *testing.T, table *leaseTable) {
			for deleteCount := range uint64(2) {
				time.Sleep(time.Second)
				table.confirm(gatewayID, 4+deleteCount)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			delegateSimulation(t)
			synctest.Test(t, func(t *testing.T) {
				table := newLeaseTable(leaseDuration)
				time.Sleep(test.age)
				if test.gateway != nil {
					table.renew(gatewayID)
					go test.gateway(t, table)
				}
				start := time.Now()
				if err := table.waitForGateways(t.Context(), 5); err != nil || time.Since(start) != test.expectedWait {
					t.Fatalf("waited %v of fake time (%v), expected %v", time.Since(start), err, test.expectedWait)
				}
			})
		})
	}
}
