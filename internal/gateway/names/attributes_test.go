package names

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestModTimeRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := time.Unix(0, rapid.Int64().Draw(t, "nanoseconds"))
		if actual := MakeAttributes("", expected).newObject().GetModTime(); !actual.Equal(expected) {
			t.Fatalf("the time is %v; expected %v", actual, expected)
		}
	})
}

func FuzzGetModTime(f *testing.F) {
	for _, text := range []string{"1700000000", "-0.5", "1.1234567891", "99999999999999", "noon", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		// A listing encodes the time, so no metadata may make that fail.
		if _, err := (&Object{Headers: []*wire.ObjectHeader{{Name: wire.ModTimeHeader, Value: []byte(text)}}}).GetModTime().MarshalJSON(); err != nil {
			t.Errorf("mtime %q: %v", text, err)
		}
	})
}
