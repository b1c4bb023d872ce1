package reference

import (
	"slices"
	"testing"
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
