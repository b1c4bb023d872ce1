package household

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
)

var errIsolation error

func TestMain(m *testing.M) {
	errIsolation = homelink.Isolate()
	os.Exit(m.Run())
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for name, change := range map[string]func(*Options){
		"empty grid": func(o *Options) { o.RoundTrips = nil },
		"uplink":     func(o *Options) { o.UplinkMbits = []float64{math.NaN()} },
		"round trip": func(o *Options) { o.RoundTrips = []time.Duration{-1} },
		"burst":      func(o *Options) { o.KernelBurstBytes = 1 },
		"loss rate":  func(o *Options) { o.LossRates = []float64{-1} },
		"pacer":      func(o *Options) { o.Pacers = []string{"unknown"} },
		"scenario":   func(o *Options) { o.Scenarios = []string{"unknown"} },
		"gateways":   func(o *Options) { o.GatewayCount = 0 },
		"duration":   func(o *Options) { o.Duration = 0 },
	} {
		options := NewDefaultOptions()
		testutil.RequireNoError(t, options.Validate())
		if change(&options); options.Validate() == nil {
			t.Errorf("%s: Validate returned nil", name)
		}
	}
}

func TestDownloadStaysWithinLink(t *testing.T) {
	if errIsolation != nil {
		testutil.ReportMissingPrerequisite(t, errIsolation)
	}
	device, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	if err != nil {
		testutil.ReportMissingPrerequisite(t, err)
	}
	device.Close()
	for _, burstBytes := range []int{0, homelink.MinKernelBurstBytes} {
		checkDownload(t, burstBytes)
	}
}

func checkDownload(t *testing.T, burstBytes int) {
	options := NewDefaultOptions()
	options.KernelBurstBytes, options.RoundTrips[0] = burstBytes, 0
	options.UplinkMbits, options.Scenarios, options.Duration = []float64{5}, []string{"download"}, 3*time.Second
	report, err := Run(t.Context(), options)
	testutil.RequireNoError(t, err)
	if len(report) != 4 {
		t.Fatalf("the report has %d rows; expected 4", len(report))
	}
	for _, row := range report {
		if row.Utilization <= 0 || row.Utilization > 1 {
			t.Errorf("utilization of %+v is outside (0, 1]", row)
		}
	}
}
