package readmeter

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestMeterCountsEachOutcomeOnce(t *testing.T) {
	type counts struct{ success, late, failed int64 }
	timely, late, failed := counts{success: 1}, counts{success: 1, late: 1}, counts{failed: 1}
	// Each response declares 4 bytes, which have a deadline of 5 s. Without a body the deadline is 1 s.
	for name, test := range map[string]struct {
		method, path, body string
		delay              time.Duration
		status             int
		knownLength        int64
		leavesAt           string
		expected           counts
	}{
		"at the deadline":        {delay: 5 * time.Second, status: 200, body: "data", expected: timely},
		"after the deadline":     {delay: 5*time.Second + 1, status: 206, body: "data", expected: late},
		"slow HEAD":              {method: http.MethodHead, delay: 2 * time.Second, status: 200, expected: late},
		"not modified":           {status: 304, expected: timely},
		"unavailable":            {status: 503, body: "text", expected: failed},
		"aborted body":           {status: 200, body: "da", expected: failed},
		"client left in body":    {status: 200, body: "da", leavesAt: "body", expected: timely},
		"client left late":       {delay: 2 * time.Second, status: 503, leavesAt: "header", expected: failed},
		"client left in time":    {delay: 2 * time.Second, status: 503, leavesAt: "header", knownLength: 4},
		"absent":                 {status: 404},
		"unsupported":            {status: 501},
		"upload":                 {method: http.MethodPut, status: 503},
		"request without a file": {path: "status", status: 503},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			meter := New(func(length int64) time.Duration { return time.Duration(1+length) * time.Second })
			handler := meter.Wrap(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				GetObservation(request.Context()).SetLength(test.knownLength)
				writer.WriteHeader(http.StatusContinue)
				if time.Sleep(test.delay); test.leavesAt == "header" {
					cancel()
				}
				writer.Header().Set("Content-Length", "4")
				writer.WriteHeader(test.status)
				time.Sleep(time.Minute) // A slow client makes no read late.
				if _, _ = writer.Write([]byte(test.body)); test.leavesAt == "body" {
					cancel()
				}
			}), func(request *http.Request) bool { return request.URL.Path == "/" })
			handler.ServeHTTP(discardingWriter{httptest.NewRecorder()}, httptest.NewRequestWithContext(ctx, test.method, "/"+test.path, nil))
			totals := meter.GetTotals()
			if actual := (counts{totals.CountSuccesses(), totals.LateCount, totals.FailedCount}); actual != test.expected {
				t.Errorf("%s: the counts are %+v; expected %+v", name, actual, test.expected)
			}
		})
	}
}

// discardingWriter accepts a body after an interim response, which a recorder takes for the final one.
type discardingWriter struct{ http.ResponseWriter }

func (discardingWriter) Write(data []byte) (int, error) { return len(data), nil }
