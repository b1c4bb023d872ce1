package reference

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/reference/workload"
)

func TestPhaseAddsToTheDefaults(t *testing.T) {
	defaults := NewDefaultPhase()
	defaults.GatewayFlags = []string{"--a"}
	p, err := ParsePhase("scan,cache=0.2,gateway-flag=--b=1", defaults)
	if err != nil || p.CacheShare != 0.2 || p.PlayerShare != 0 || !slices.Equal(p.GatewayFlags, []string{"--a", "--b=1"}) {
		t.Errorf("phase is %+v, %v", p, err)
	}
}

func FuzzParsePhase(f *testing.F) {
	for _, text := range []string{"evening,hours=0", "steady,surge=5,duration=30s", "scan,online=NaN", ",,=", "evening,warmup=1h"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if p, err := ParsePhase(text, NewDefaultPhase()); err == nil && !(p.getTimeScale() > 0 && p.Duration.Seconds() >= float64(p.countPeriods())) {
			t.Errorf("accepted %+v", p)
		}
	})
}

func TestEachHourOfAnEveningHasAnOutage(t *testing.T) {
	for text, expected := range map[string][]workload.Outage{
		"evening,duration=60s":             {{Start: 10 * time.Second, End: 20 * time.Second}, {Start: 40 * time.Second, End: 50 * time.Second}},
		"evening,duration=60s,fault=pause": {{Start: 20 * time.Second, End: 40 * time.Second}},
		"evening,kills=false":              nil,
		"steady":                           nil,
	} {
		if p, err := ParsePhase(text, NewDefaultPhase()); err != nil || !slices.Equal(p.listOutages(), expected) {
			t.Errorf("outages of %q are %v, %v; expected %v", text, p.listOutages(), err, expected)
		}
	}
}
