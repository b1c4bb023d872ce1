package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
)

func TestGreatestLagSaysThatItLacksStores(t *testing.T) {
	log := client.CatalogLog{Groups: []client.LogGroup{{Copies: []client.LogCopy{{Address: "a", LagEntries: new(uint64(2))}, {Address: "b"}}}}}
	if text, expected := formatCatalogLog(log), "greatest lag 2 entries, but unknown for 1 of the stores"; !strings.Contains(text, expected) {
		t.Errorf("the text is %q; expected %q", text, expected)
	}
}

func TestStatusWarnsOfBusyUplinks(t *testing.T) {
	peak := &client.UplinkPeak{Hour: time.Date(2027, time.March, 1, 3, 0, 0, 0, time.UTC), Fraction: 0.62, IsNearCapacity: true}
	text := formatReadCounts(client.ReadCounts{UplinkPeak: peak})
	if !strings.Contains(text, "62% used in the last day's busiest hour, from 03:00 UTC") || !strings.Contains(text, "warning:") {
		t.Errorf("the text is %q; expected the peak and a warning", text)
	}
}
