package peer

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	minutesPerDay = 24 * 60
	// minActiveMinutes is the part of a day that quiet hours must leave.
	minActiveMinutes = 60
	// maxQuietHoursBytes allows eight periods.
	maxQuietHoursBytes = 104
)

// QuietHours are daily periods of local time, such as "08:00-12:00,22:30-01:00". The zero value has none.
type QuietHours struct {
	text    string
	minutes [minutesPerDay]bool
}

// Set parses text, which is "none" or empty for no period. It implements pflag.Value.
func (q *QuietHours) Set(text string) error {
	if text == "" || text == "none" {
		*q = QuietHours{}
		return nil
	}
	if len(text) > maxQuietHoursBytes {
		return fmt.Errorf("quiet hours have %d characters; the limit is %d", len(text), maxQuietHoursBytes)
	}
	parsed := QuietHours{text: text}
	for period := range strings.SplitSeq(text, ",") {
		startText, endText, _ := strings.Cut(period, "-")
		start, isStartValid := parseMinuteOfDay(startText)
		end, isEndValid := parseMinuteOfDay(endText)
		if !isStartValid || !isEndValid || start == end {
			return fmt.Errorf("quiet period is %q; expected two different times, such as 18:00-23:30, or none", period)
		}
		for minute := start; minute != end; minute = (minute + 1) % minutesPerDay {
			parsed.minutes[minute] = true
		}
	}
	activeMinutes := len(slices.DeleteFunc(slices.Clone(parsed.minutes[:]), func(isQuiet bool) bool { return isQuiet }))
	if activeMinutes < minActiveMinutes {
		return fmt.Errorf("quiet hours %q leave %d minutes a day; expected at least %d", text, activeMinutes, minActiveMinutes)
	}
	*q = parsed
	return nil
}

func parseMinuteOfDay(text string) (minute int, ok bool) {
	if text = strings.Trim(text, " "); text == "24:00" {
		return 0, true
	}
	parsed, err := time.Parse("15:04", text)
	return getMinuteOfDay(parsed), err == nil
}

func getMinuteOfDay(instant time.Time) int { return 60*instant.Hour() + instant.Minute() }

func (q *QuietHours) contains(now time.Time) bool { return q.minutes[getMinuteOfDay(now)] }

// String returns the text that Set accepted.
func (q QuietHours) String() string { return q.text }

// Type implements pflag.Value.
func (QuietHours) Type() string { return "periods" }

// MarshalText implements encoding.TextMarshaler.
func (q QuietHours) MarshalText() ([]byte, error) { return []byte(q.text), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (q *QuietHours) UnmarshalText(text []byte) error { return q.Set(string(text)) }
