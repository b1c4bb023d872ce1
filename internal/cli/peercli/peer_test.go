package peercli

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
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

func TestParseTimeZone(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.FixedZone("", 2*3600))
	for text, expected := range map[string]int32{"0": 0, "-8": -480, "5.75": 345, "+05:30": 330, "-00:30": -30, "UTC-3:30": -210, "local": 120, "-12": -720, "+14:00": 840} {
		if minutes, err := parseTimeZone(text, now); err != nil || *minutes != expected {
			t.Errorf("time zone %q is %v, %v; expected %d minutes", text, minutes, err, expected)
		}
	}
	if minutes, err := parseTimeZone("", now); minutes != nil || err != nil {
		t.Errorf("the empty time zone is %v, %v; expected nil", minutes, err)
	}
	for _, text := range []string{"NaN", "Inf", "25", "-12:01", "14.25", "5:60", "east"} {
		if _, err := parseTimeZone(text, now); err == nil {
			t.Errorf("time zone %q was accepted", text)
		}
	}
}

func TestInvitationFileInUTF16(t *testing.T) {
	flags := peerFlags{invitationFile: testutil.WriteUTF16File(t, "holdfast1_text")}
	if config, err := flags.getConfig(NewCommand()); err != nil || config.Invitation != "holdfast1_text" {
		t.Errorf("the invitation is %q, %v; expected the text in UTF-8", config.Invitation, err)
	}
}
