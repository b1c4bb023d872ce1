package peer

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func TestStoredUplinkIsReportedUpToLimit(t *testing.T) {
	directory, c := t.TempDir(), newFakeCluster(t, 1)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, uplinkFileName), []byte(`{"bytes_per_second": 3000000}`), 0o600))
	invitation, _ := c.invite()
	startPeer(t, directory, invitation)
	c.waitForLinks(c.addresses...)
	for _, limit := range []int64{5e6, 1e6} {
		status, err := Control(t.Context(), directory, Change{UplinkBytesPerSecond: &limit})
		if err != nil || status.MeasuredUplink.BytesPerSecond != 3e6 {
			t.Fatalf("status has %+v, %v; expected 3000000 bytes per second", status.MeasuredUplink, err)
		}
		testutil.WaitUntil(t, "the gateway has the usable rate", func() bool {
			return c.gateways[c.addresses[0]].hello.Load().Health.MeasuredUplinkBytesPerSecond == min(limit, 3e6)
		})
	}
}

func TestVeryLowLimitIsReportedWithoutMeasurement(t *testing.T) {
	directory, c := t.TempDir(), newFakeCluster(t, 1)
	invitation, _ := c.invite()
	startPeer(t, directory, invitation)
	c.waitForLinks(c.addresses...)
	limit := int64(3000)
	_, err := Control(t.Context(), directory, Change{UplinkBytesPerSecond: &limit})
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, "the gateway has the usable rate", func() bool {
		return c.gateways[c.addresses[0]].hello.Load().Health.MeasuredUplinkBytesPerSecond == limit
	})
}

func TestUnusableUplinkFileIsIgnored(t *testing.T) {
	directory := t.TempDir()
	for _, text := range []string{"", "{", `{"bytes_per_second": -1}`, `{"bytes_per_second": 9000000000000000000}`} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, uplinkFileName), []byte(text), 0o600))
		if stored := loadMeasurement(directory); stored != (link.Measurement{}) {
			t.Errorf("%q was loaded as %+v; expected the zero value", text, stored)
		}
	}
}
