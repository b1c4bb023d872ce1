package httpheader

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func formatDate(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(http.TimeFormat) }

// net/http is an independent implementation of the same section of RFC 9110.
func TestConditionsAgreeWithStandardLibrary(t *testing.T) {
	tags := []string{"", "*", `"a"`, `W/"a"`, `"b"`, `"b", "a"`, `"b",W/"a"`, `"b,a,c"`}
	dates := []string{"", "yesterday", formatDate(99), formatDate(100), formatDate(101)}
	headers := []http.Header{{}}
	for name, values := range map[string][]string{
		"If-Match": tags, "If-None-Match": tags, "If-Modified-Since": dates, "If-Unmodified-Since": dates,
		"If-Range": {"", `"a"`, `W/"a"`, `"b"`, formatDate(99)}, "Range": {"bytes=1-"},
	} {
		var extended []http.Header
		for _, header := range headers {
			for _, value := range values {
				if extended = append(extended, header.Clone()); value != "" {
					extended[len(extended)-1].Set(name, value)
				}
			}
		}
		headers = extended
	}
	validators := Validators{EntityTag: "a", ModifiedMs: 100_500}
	for _, header := range headers {
		expected := httptest.NewRecorder()
		expected.Header().Set("Etag", `"a"`)
		http.ServeContent(expected, &http.Request{Method: http.MethodGet, Header: header}, "", time.UnixMilli(validators.ModifiedMs), strings.NewReader("xy"))
		status := validators.EvaluateConditions(header, "")
		if status == 0 {
			_, status = SelectRange(validators.GetEffectiveRange(header), 2)
		}
		if status != expected.Code {
			t.Fatalf("the status for %v is %d; expected %d", header, status, expected.Code)
		}
	}
}

func TestDateOfEarlierVersionCountsAsModified(t *testing.T) {
	validators := Validators{EntityTag: "a", ModifiedMs: 100_500, EarlierModifiedMs: 100_100}
	for _, test := range []struct {
		name     string
		seconds  int64
		expected int
	}{{"If-Unmodified-Since", 100, 412}, {"If-Unmodified-Since", 101, 0}, {"If-Modified-Since", 100, 0}, {"If-Modified-Since", 101, 304}} {
		if status := validators.EvaluateConditions(http.Header{"Source-" + test.name: {formatDate(test.seconds)}}, "Source-"); status != test.expected {
			t.Errorf("the status for %+v is %d", test, status)
		}
	}
}

func TestDateBeforeCommitCountsAsModified(t *testing.T) {
	validators := Validators{EntityTag: "a", ModifiedMs: 100_500, CommittedMs: 107_500}
	for seconds, isModified := range map[int64]bool{99: true, 100: false, 101: true, 107: true, 108: false} {
		date := []string{formatDate(seconds)}
		if status := validators.EvaluateConditions(http.Header{"If-Modified-Since": date}, ""); (status == 0) != isModified {
			t.Errorf("If-Modified-Since of second %d has status %d", seconds, status)
		}
		if status := validators.EvaluateConditions(http.Header{"If-Unmodified-Since": date}, ""); (status == 412) != isModified {
			t.Errorf("If-Unmodified-Since of second %d has status %d", seconds, status)
		}
	}
}

func FuzzEntityTagLists(f *testing.F) {
	for _, value := range []string{`"tag"`, `W/"tag", "`, `"a,tag,b"`, "*", ",,", "tag"} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		validators := Validators{EntityTag: "tag"}
		isStrong, isWeak := validators.matchesEntityTag([]string{value}, false), validators.matchesEntityTag([]string{value}, true)
		if (isStrong && !isWeak) || (isWeak && value != "*" && !strings.Contains(value, "tag")) {
			t.Errorf("%q has the strong match %t and the weak match %t", value, isStrong, isWeak)
		}
		if !validators.matchesEntityTag([]string{`"tag",` + value}, false) {
			t.Errorf("%q hides an earlier element", value)
		}
	})
}

// The client has read the earlier version at 10.9 s, during an overwrite that began at 10.2 s and was committed at 17 s.
func TestOwnTimeInSecondOfLastModifiedCountsAsModified(t *testing.T) {
	var symptom error
	validators := Validators{EntityTag: "new", ModifiedMs: 10_200, CommittedMs: 17_000}
	if status := validators.EvaluateConditions(http.Header{"If-Unmodified-Since": {formatDate(10)}}, ""); status != http.StatusPreconditionFailed {
		symptom = fmt.Errorf("the status is %d; expected 412", status)
	}
	testutil.ExpectFailure(t, "a client's own time in the second of Last-Modified passes for that date", symptom)
}
