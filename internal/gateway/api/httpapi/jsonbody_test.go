package httpapi

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
)

func FuzzDecodeJSONAltersNoText(f *testing.F) {
	for _, text := range []string{`"a"`, `"\ud83d\ude00"`, `"\uD83D"`, `"\ude00\ud83d"`, `"\\ud83d"`, `"\\\ud83d"`, `"\ud83d\ud83d\ude00"`, "\"\xff\"", `"\ud7ff"`} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var lenient, strict string
		if json.Unmarshal([]byte(text), &lenient) != nil || strings.Contains(text, "\ufffd") || strings.Contains(strings.ToLower(text), "fffd") {
			return
		}
		if err := decodeJSON([]byte(text), &strict); (err != nil) != strings.Contains(lenient, "\ufffd") {
			t.Errorf("%q returned %v, and decodes to %q", text, err, lenient)
		}
	})
}

func TestInvalidBulkRequestIsRefusedAsAWhole(t *testing.T) {
	const valid = `{"action":"delete","key":"a"}`
	for changes, expected := range map[string]string{
		"null":                 "absent",
		"[null," + valid + "]": "change 0 is null",
		"[" + strings.Repeat(valid+",", client.MaxBulkChanges) + valid + "]":   "too long",
		"[" + valid + `,{"action":"erase"}]`:                                   "action of change 1",
		`[{"action":"delete","key":"a","dry_run":true}]`:                       "does not take",
		`[{"action":"purge","key":"a","version":"0000000000000001"}]`:          "does not take",
		`[{"action":"undelete","version":"1","as_of":"2024-05-31T12:00:00Z"}]`: "both",
		`[{"action":"delete","prefix":"a"}]`:                                   "unknown field",
	} {
		var request bulkRequest
		err := decodeJSON([]byte(`{"changes":`+changes+"}"), &request)
		if err == nil {
			_, err = request.checkChanges()
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.80s returned %v; expected an error with %q", changes, err, expected)
		}
	}
}
