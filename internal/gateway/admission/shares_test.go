package admission

import (
	"testing"
	"time"
)

func TestOnlyClientIsNotLightWhenItsOtherRequestsAreCountedFirst(t *testing.T) {
	var demands shares
	now := time.Now()
	demands.addDemand(now, 1, requestCostBytes)
	// This is the state in which a call resumes that was preempted between its two additions.
	demands.total.Add(100 * requestCostBytes)
	if demands.addDemand(now, 1, requestCostBytes) {
		t.Error("addDemand reports that the only client is light")
	}
	if !demands.addDemand(now, 2, requestCostBytes) {
		t.Error("addDemand does not report that a second client with one request is light")
	}
}
