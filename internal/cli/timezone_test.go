package cli

import (
	"testing"
	"time"
)

func TestDecimalTimeZoneIsReadAsMinutesOrRefused(t *testing.T) {
	for text, expected := range map[string]int32{"5.30": 330, "5.3": 330, "5.45": 345, "-3.30": -210, "UTC+9.30": 570, "5.50": 330} {
		if minutes, err := parseTimeZone(text, time.Time{}); err != nil {
			t.Errorf("time zone %q is refused: %v", text, err)
		} else if *minutes != expected {
			t.Errorf("time zone %q is %d minutes; expected %d", text, *minutes, expected)
		}
	}
	for _, text := range []string{"5.1", "5.15", "-8.4"} {
		if minutes, err := parseTimeZone(text, time.Time{}); err == nil {
			t.Errorf("time zone %q is %d minutes; expected an error", text, *minutes)
		}
	}
}
