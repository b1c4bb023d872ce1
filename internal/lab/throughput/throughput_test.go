package throughput

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// measureMock runs a workload against a server that passes each body through alter.
func measureMock(t *testing.T, workloadName string, alter func([]byte) []byte) (Result, error) {
	const fileBytes = 16 << 10
	var files sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			content, _ := io.ReadAll(request.Body)
			files.Store(fmt.Sprintf("%x", sha256.Sum256(content)), content)
		} else if content, ok := files.Load(path.Base(request.URL.Path)); ok {
			_, _ = writer.Write(alter(content.([]byte)))
		}
	}))
	defer server.Close()
	options := &Options{ConnectionCount: 2, SmallFileCount: 8, SmallFileBytes: fileBytes, Duration: time.Second}
	m := measurement{system: &system{options: options}, endpoint: newHoldfastEndpoint([]string{server.URL}, "token"), content: newContentSource(fileBytes)}
	err := m.measureWorkload(t.Context(), workloads[workloadName])
	return m.Result, err
}

func TestEveryBodyIsChecked(t *testing.T) {
	if result, err := measureMock(t, "get-small", func(content []byte) []byte { return content }); err != nil || result.RequestsPerSecond == 0 {
		t.Errorf("a correct server gave %+v, %v", result, err)
	}
	flipLastByte := func(content []byte) []byte {
		last := len(content) - 1
		return append(content[:last:last], content[last]^1)
	}
	for _, test := range []struct {
		workload string
		alter    func([]byte) []byte
	}{
		{"get-small", flipLastByte},
		{"get-small", func(content []byte) []byte { return content[:len(content)-1] }},
		{"get-small", func(content []byte) []byte { return append(content[:len(content):len(content)], 0) }},
		{"put-small", flipLastByte},
	} {
		if _, err := measureMock(t, test.workload, test.alter); !errors.Is(err, errWrongBody) {
			t.Errorf("%s with an altered body returned %v", test.workload, err)
		}
	}
}

func TestErrorResponseIsNotSavedAsProfile(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	m := measurement{system: &system{
		options:        &Options{ConnectionCount: 1, Duration: 100 * time.Millisecond, ProfileDirectory: t.TempDir()},
		debugAddresses: map[string]string{"gateway": server.Listener.Addr().String()},
	}}
	err := m.measureRequests(t.Context(), func(*client, int, *rand.Rand) error { time.Sleep(time.Millisecond); return nil })
	if err == nil || !strings.Contains(err.Error(), "404 Not Found") {
		t.Errorf("error is %v; expected status 404", err)
	}
}

func TestFailureDuringWarmupEndsMeasurement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := measurement{system: &system{options: &Options{ConnectionCount: 1, Warmup: time.Hour, Duration: time.Hour}}}
		start := time.Now()
		err := m.measureRequests(t.Context(), func(*client, int, *rand.Rand) error { return errWrongBody })
		if elapsed := time.Since(start); !errors.Is(err, errWrongBody) || elapsed != 0 {
			t.Errorf("error is %v after %v; expected errWrongBody without a delay", err, elapsed)
		}
	})
}

func TestOpenLoopClassifiesEveryRequest(t *testing.T) {
	for _, test := range []struct {
		latency  time.Duration
		err      error
		getCount func(OpenLoopResult) int
	}{
		{2900 * time.Millisecond, nil, func(r OpenLoopResult) int { return r.InTimeCount }},
		{3100 * time.Millisecond, nil, func(r OpenLoopResult) int { return r.LateCount }},
		{900 * time.Millisecond, errRefused, func(r OpenLoopResult) int { return r.RefusedCount }},
		{1100 * time.Millisecond, errRefused, func(r OpenLoopResult) int { return r.RefusedLateCount }},
		{0, io.ErrUnexpectedEOF, func(r OpenLoopResult) int { return r.UnansweredCount }},
		{0, errWrongBody, nil},
		{0, errUnexpectedStatus, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			options := &Options{ConnectionCount: 1, Warmup: 5 * time.Second, Duration: 10 * time.Second}
			m := measurement{system: &system{options: options}, Result: Result{FileBytes: 1e6, RequestsPerSecond: 100}}
			result, err := m.measureOpenLoop(t.Context(), 3, func(*client, int, *rand.Rand) error { time.Sleep(test.latency); return test.err })
			if test.getCount == nil {
				if !errors.Is(err, test.err) {
					t.Errorf("error is %v; expected %v", err, test.err)
				}
			} else if err != nil || result.OfferedCount < 2600 || result.OfferedCount > 3400 || test.getCount(result) != result.OfferedCount {
				t.Errorf("%v after %v gave %+v, %v; expected about 3000 requests in its class", test.err, test.latency, result, err)
			}
		})
	}
}
