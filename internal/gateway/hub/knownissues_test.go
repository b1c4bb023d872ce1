package hub

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/liveness/livenesstest"
)

func TestSlowGatewayOfTwoReportsIt(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		gateways := startClusterOn(t, new(livenesstest.PipeNetwork), 2, 5*time.Second).gateways
		for _, delay := range []time.Duration{0, 50 * time.Millisecond} {
			for _, g := range gateways {
				g.view.RecordActivity()
			}
			gateways[0].network.delay.Store(int64(delay))
			time.Sleep(3 * time.Second)
		}
		if gateways[1].IsSlow() {
			t.Fatal("the gateway without a delay is slow")
		}
		if !gateways[0].IsSlow() {
			symptom = errors.New("the delayed gateway is not slow")
		}
	})
	testutil.ExpectFailure(t, "with two gateways, a slow one's /healthz stays 200", symptom)
}
