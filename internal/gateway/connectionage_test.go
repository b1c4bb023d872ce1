package gateway

import (
	"testing"
	"time"
)

func TestOnlyLongConnectionsCostMore(t *testing.T) {
	var age connectionAge
	start := time.Unix(1e9, 0)
	for _, step := range []struct {
		connectionID uint64
		hours        int
		expected     float64
	}{{7, 0, 1}, {7, 23, 1}, {7, 24, longConnectionCost}, {8, 25, 1}, {8, 49, longConnectionCost}} {
		if actual := age.observeConnection(step.connectionID, start.Add(time.Duration(step.hours)*time.Hour)); actual != step.expected {
			t.Errorf("connection %d at hour %d has factor %v; expected %v", step.connectionID, step.hours, actual, step.expected)
		}
	}
}
