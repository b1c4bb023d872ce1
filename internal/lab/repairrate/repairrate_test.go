package repairrate

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestInvalidOptionsAreRefusedByName(t *testing.T) {
	for name, change := range map[string]func(*Options){
		"directory": func(o *Options) { o.Directory = "" },
		"peers":     func(o *Options) { o.PeerCount = initialCopyCount },
		"uplink":    func(o *Options) { o.UplinkMbits = math.NaN() },
		"read rate": func(o *Options) { o.ReadRate = 0 },
		"duration":  func(o *Options) { o.Duration = 0 },
		"warm-up":   func(o *Options) { o.Warmup = -time.Second },
	} {
		options := NewDefaultOptions()
		options.Directory = "run"
		testutil.RequireNoError(t, options.Validate())
		change(&options)
		if err := options.Validate(); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("Validate returned %v; expected an error that names %s", err, name)
		}
	}
}
