package cli

import (
	"testing"
	"time"
)

var asOfTestTime = time.Date(2024, 5, 31, 12, 0, 0, 0, time.FixedZone("", 2*3600))

func TestParseAsOf(t *testing.T) {
	for _, text := range []string{"2024-05-31T09:00:00Z", "2024-05-31t09:00:00z", "2024-05-31 10:00:00+01:00", " 2024-05-31 11:00:00\r"} {
		if asOf, err := parseAsOf(text, asOfTestTime); err != nil || !asOf.Equal(asOfTestTime.Add(-time.Hour)) {
			t.Errorf("%q is %v, with the error %v; expected 09:00 UTC", text, asOf, err)
		}
	}
	for _, text := range []string{"", "yesterday", "2024-05-31", "2024-05-31T11:00:00Z", "0001-01-01T00:00:00Z"} {
		if asOf, err := parseAsOf(text, asOfTestTime); err == nil {
			t.Errorf("%q is accepted as %v", text, asOf)
		}
	}
}

// The zero time would select the latest version instead.
func FuzzParseAsOfReturnsNoZeroTime(f *testing.F) {
	f.Add("0001-01-01 02:00:00")
	f.Fuzz(func(t *testing.T, text string) {
		if asOf, err := parseAsOf(text, asOfTestTime); err == nil && (asOf.IsZero() || asOf.After(asOfTestTime.Add(maxClockSkew))) {
			t.Errorf("%q is accepted as %v", text, asOf)
		}
	})
}
