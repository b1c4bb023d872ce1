package cliutil

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestRetentionFlagOverridesVariableAndDefault(t *testing.T) {
	for _, test := range []struct {
		variable  string
		arguments []string
		expected  time.Duration
	}{
		{"", nil, 30 * 24 * time.Hour},
		{"0s", nil, 0},
		{"7d\r", nil, 7 * 24 * time.Hour},
		{"7d", []string{"--retention=0s"}, 0},
	} {
		t.Setenv(retentionVariable, test.variable)
		flags, settings := pflag.NewFlagSet("", pflag.ContinueOnError), wire.NewDefaultSettings()
		settingsFlags := AddSettingsFlags(flags, settings)
		err := cmp.Or(flags.Parse(test.arguments), ApplyRetentionVariable(settings), settingsFlags.Apply(settings))
		if err != nil || settings.GetRetention() != test.expected {
			t.Errorf("%+v: retention is %v, with error %v", test, settings.GetRetention(), err)
		}
	}
}

func TestInvalidRetentionIsRefused(t *testing.T) {
	for _, text := range []string{"30", "-1h", "-1ns", "500us", "101y", "forever"} {
		t.Setenv(retentionVariable, text)
		if err := ApplyRetentionVariable(wire.NewDefaultSettings()); err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("retention %q: error is %v; expected one that names the value", text, err)
		}
	}
}
