package controlplane

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
)

func TestReadAfterDeleteIsWrongOnlyIfItSucceeds(t *testing.T) {
	for readErr, expected := range map[error]struct {
		failureCount int
		isWrong      bool
	}{nil: {1, true}, fmt.Errorf("stat: %w", client.ErrNotFound): {0, false}, errors.New("timeout"): {1, false}} {
		requests := &recorder{latencies: map[string][]time.Duration{}, failureCounts: map[string]int{}}
		requests.timeRequest("delete", func() error { return nil }, func() error { return verifyAbsence("file", readErr) })
		if requests.failureCounts["delete"] != expected.failureCount || (requests.wrongAnswer != nil) != expected.isWrong {
			t.Errorf("a read with the error %v gave %d failures and the wrong answer %v; expected %+v", readErr, requests.failureCounts["delete"], requests.wrongAnswer, expected)
		}
	}
}
