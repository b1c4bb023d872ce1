package shardleader

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestObservationExpiresDuringSuspend(t *testing.T) {
	beforeSuspend, recent := observation{time: testutil.ShiftWallClock(t, time.Now(), -2*time.Hour)}, observation{time: time.Now()}
	if !beforeSuspend.isExpired(time.Hour) || recent.isExpired(time.Hour) {
		t.Errorf("isExpired is %t after a suspend, and %t without one", beforeSuspend.isExpired(time.Hour), recent.isExpired(time.Hour))
	}
}
