package cli

import (
	"errors"
	"testing"
	"time"
	_ "time/tzdata"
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

func TestLocalTimeThatOccursTwiceIsRefused(t *testing.T) {
	for _, test := range []struct {
		zone, text  string
		isAmbiguous bool
	}{
		{"Europe/Berlin", "2024-10-27 01:59:59", false}, {"Europe/Berlin", "2024-10-27 02:00:00", true}, {"Europe/Berlin", "2024-10-27 02:59:59", true},
		{"Europe/Berlin", "2024-10-27 03:00:00", false}, {"Europe/Berlin", "2024-10-27 02:30:00+02:00", false}, {"Europe/Berlin", "2024-03-31 03:30:00", false},
		{"America/New_York", "2024-11-03 01:30:00", true}, {"UTC", "2024-11-03 01:30:00", false},
	} {
		location, err := time.LoadLocation(test.zone)
		if err != nil {
			t.Fatal(err)
		}
		_, periodErr := parsePeriodStart(test.text, location)
		if _, err := parseAsOf(test.text, time.Date(2025, 1, 1, 0, 0, 0, 0, location)); (err != nil) != test.isAmbiguous || errors.Is(periodErr, errAmbiguousTime) != test.isAmbiguous {
			t.Errorf("%+v has the errors %v and %v", test, err, periodErr)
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
