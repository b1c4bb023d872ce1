package cli

import (
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestTrialVariable(t *testing.T) {
	for text, expected := range map[string]bool{"": false, "0": false, "1": true, "true\r\n": true} {
		t.Setenv(trialVariable, text)
		settings := &wire.Settings{}
		if err := applyTrialVariable(settings); err != nil || settings.GetIsTrial() != expected {
			t.Errorf("%q gives %v and error %v; expected %v", text, settings.GetIsTrial(), err, expected)
		}
	}
	t.Setenv(trialVariable, "maybe")
	if err := applyTrialVariable(&wire.Settings{}); err == nil || !strings.Contains(err.Error(), `HOLDFAST_TRIAL is "maybe"`) {
		t.Errorf("an invalid value has error %v", err)
	}
}
