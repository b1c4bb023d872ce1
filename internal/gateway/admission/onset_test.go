package admission

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestOnsetOfOverloadGetsNoLateAnswers(t *testing.T) {
	var onset outcomes
	var lateCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		g := newBusyGateway()
		var requests sync.WaitGroup
		offerRequests(&requests, gatewayCapacity*2/3, 10*time.Second, func() { g.serveRead(t.Context(), new(outcomes), 0) })
		offerRequests(&requests, 2*gatewayCapacity, 3*time.Second, func() {
			// The deadline includes the lookups before the admission.
			deadline := time.Now().Add(computeTimeout(8 << 10))
			if g.serveRead(t.Context(), &onset, 0); time.Now().After(deadline) {
				lateCount.Add(1)
			}
		})
		requests.Wait()
		time.Sleep(time.Second)
	})
	var symptom error
	if 100*lateCount.Load() > onset.offered.Load() {
		symptom = fmt.Errorf("%d of the first %d reads of the overload were answered or refused late; expected at most 1%%", lateCount.Load(), onset.offered.Load())
	}
	testutil.ExpectFailure(t, "at the onset of an overload, a busy gateway answers late instead of refusing", symptom)
}
