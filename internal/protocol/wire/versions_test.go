package wire

import (
	"strings"
	"testing"
)

func FuzzParseVersionID(f *testing.F) {
	for _, text := range []string{"0000000000000000", "FFFFFFFFFFFFFFFF", "+000000000000001", "0x00000000000001", "1", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		id, err := ParseVersionID(text)
		if isValid := len(text) == versionIDDigits && strings.Trim(text, "0123456789abcdefABCDEF") == ""; isValid != (err == nil) {
			t.Fatalf("%q has the error %v", text, err)
		}
		if err == nil && FormatVersionID(id) != strings.ToLower(text) {
			t.Fatalf("%q is formatted as %q", text, FormatVersionID(id))
		}
	})
}
