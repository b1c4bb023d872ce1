package workload

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/lab/content"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
)

func TestGalleriesKeepTheReadRateAndConnectionsLastTwentyReads(t *testing.T) {
	plan := &Plan{ReadRate: 1000, Duration: 1000 * time.Second, Surge: 1, ZipfExponent: ZipfExponent, GalleryShare: 0.2}
	var readCount, galleryCount, visitCount float64
	for request := range plan.ListReads(GenerateFiles(1000, 1), partition.Slice{}) {
		if count := len(request.Page); count > 0 && (count < minPageCount || count > maxPageCount) {
			t.Fatalf("a page has %d photos; expected %d to %d", count, minPageCount, maxPageCount)
		}
		readCount, galleryCount = readCount+float64(len(request.SplitReads())), galleryCount+float64(len(request.Page))
		if request.endsVisit {
			visitCount++
		}
	}
	if math.Abs(readCount/1e6-1) > 0.02 || math.Abs(galleryCount/readCount-0.2) > 0.01 || math.Abs(readCount/visitCount-readsPerConnection) > 1 {
		t.Errorf("%v reads, %v in galleries and %v visits; expected about 1,000,000, a fifth and a twentieth", readCount, galleryCount, visitCount)
	}
}

// gatewayStore reads every file from the given gateway's URL.
type gatewayStore struct {
	Store
	urls []string
}

func (s gatewayStore) NewReadRequest(ctx context.Context, gatewayIndex int, _ Request) (*http.Request, error) {
	return http.NewRequestWithContext(ctx, http.MethodGet, s.urls[gatewayIndex], nil)
}

// startGateways returns a run against HTTP/2 servers, and a visitor of the first one.
func startGateways(t *testing.T, plan *Plan, handlers ...http.HandlerFunc) (*phaseRun, *visitor) {
	store, options := gatewayStore{}, ClientOptions{GatewayCount: len(handlers)}
	for _, handler := range handlers {
		server := httptest.NewUnstartedServer(handler)
		server.EnableHTTP2 = true
		server.StartTLS()
		t.Cleanup(server.Close)
		store.urls, options.TLS = append(store.urls, server.URL), server.Client().Transport.(*http.Transport).TLSClientConfig
	}
	client := NewClient(store, options)
	pool := &visitorPool{client: client, usesHTTP2: true}
	v := pool.newVisitor()
	v.current.gatewayIndex = 0
	t.Cleanup(v.close)
	return &phaseRun{Client: client, plan: plan, origin: time.Now(), visitors: pool}, v
}

func generateContent(size int64) []byte {
	data, _ := io.ReadAll(content.NewGenerator([16]byte{}).OpenRange(0, 0, size))
	return data
}

func serveWhole(data []byte) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(data))
	}
}

// serveHalf aborts the response after half of data.
func serveHalf(data []byte) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", strconv.Itoa(len(data)))
		_, _ = writer.Write(data[:len(data)/2])
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	}
}

func TestPageUsesOneConnectionAndTheDeadlineOfItsBytes(t *testing.T) {
	const size = 100_000
	var allArrived, reads sync.WaitGroup
	var addresses sync.Map
	allArrived.Add(maxPageCount)
	data := generateContent(size)
	r, v := startGateways(t, &Plan{}, func(writer http.ResponseWriter, request *http.Request) {
		addresses.Store(request.RemoteAddr+" "+request.Proto, true)
		allArrived.Done()
		allArrived.Wait()
		serveWhole(data)(writer, request)
	})
	var page Request
	for range maxPageCount {
		page.Page = append(page.Page, File{Size: size})
	}
	for _, read := range page.SplitReads() {
		reads.Go(func() {
			if result := r.runRead(t.Context(), v, read); result.hasFailed() || result.deadline != archive.ComputeReadDeadline(maxPageCount*size) {
				t.Errorf("outcome is %+v; expected success, and the page's deadline", result)
			}
		})
	}
	reads.Wait()
	var connections []any
	for address := range addresses.Range {
		connections = append(connections, address)
	}
	if len(connections) != 1 {
		t.Errorf("the page used %v; expected one connection", connections)
	}
}

func TestBrokenBodyIsRetriedOnceAndOnlyDuringAFault(t *testing.T) {
	data := generateContent(100_000)
	bothFaulty, ongoing := map[int]bool{0: true, 1: true}, []Outage{{0, time.Hour}}
	for name, test := range map[string]struct {
		plan          Plan
		second        http.HandlerFunc
		expectedCause string
		expectedRoute Route
	}{
		"during the fault": {Plan{FaultyGateways: bothFaulty, Outages: ongoing}, serveWhole(data), "", Route{GatewayIndex: 1, IsRetry: true}},
		"both fail": {
			Plan{FaultyGateways: bothFaulty, Outages: ongoing}, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
			causeConnection, Route{GatewayIndex: 1, IsRetry: true},
		},
		"before the fault": {Plan{FaultyGateways: bothFaulty, Outages: []Outage{{time.Hour, 2 * time.Hour}}}, serveWhole(data), causeViolation, Route{}},
		"without a fault":  {Plan{Outages: ongoing}, serveWhole(data), causeViolation, Route{}},
	} {
		r, v := startGateways(t, &test.plan, serveHalf(data), test.second)
		result := r.runRead(t.Context(), v, Request{File: File{Size: int64(len(data))}})
		if result.route.Stage = ""; !result.hasFailed() {
			result.cause = ""
		}
		if result.cause != test.expectedCause || result.route != test.expectedRoute {
			t.Errorf("%s: outcome is %+v; expected cause %q and route %+v", name, result, test.expectedCause, test.expectedRoute)
		}
	}
}

func TestConnectionThatBreaksAfterTheLastByteIsNoFailure(t *testing.T) {
	data := generateContent(100_000)
	r, v := startGateways(t, &Plan{FaultyGateways: map[int]bool{0: true}, Outages: []Outage{{0, time.Hour}}}, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(data)
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	})
	if result := r.runRead(t.Context(), v, Request{File: File{Size: int64(len(data))}}); result.hasFailed() || result.route.IsRetry {
		t.Errorf("outcome is %+v; expected success without a retry", result)
	}
}

func TestSafariAcceptsOnlyItsWholeRange(t *testing.T) {
	data := generateContent(100_000)
	for expectedCause, handler := range map[string]http.HandlerFunc{causeAborted: serveHalf(data), causeViolation: func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusPartialContent)
		_, _ = writer.Write(data[:len(data)/2])
	}} {
		r, v := startGateways(t, &Plan{}, func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Range") == fmt.Sprint("bytes=0-", len(data)-1) {
				handler(writer, request)
			} else {
				serveWhole(data)(writer, request)
			}
		})
		read := Request{File: File{Size: int64(len(data)), IsVideo: true}, IsPlayer: true, IsSafari: true}
		if result := r.runRead(t.Context(), v, read); result.cause != expectedCause {
			t.Errorf("outcome is %+v; expected cause %q", result, expectedCause)
		}
	}
}

func TestRefusalIsInfinitelyLateAndAttributed(t *testing.T) {
	r := newRecorder(&Plan{Duration: time.Minute, PeriodCount: 1, Outages: []Outage{{20 * time.Second, 40 * time.Second}}})
	for seconds, timing := range map[int]string{10: "no_fault", 19: "at_fault", 24: "at_fault", 30: "during_fault", 41: "at_return", 50: "no_fault"} {
		clear(r.result.Attribution)
		refusal := outcome{cause: "status_503", latency: time.Second, deadline: time.Second, route: Route{Stage: stageHeader}}
		r.recordRead(Request{Time: time.Duration(seconds) * time.Second, Addressing: ByName}, refusal)
		if expected := timing + " photo name status_503 header"; r.result.Attribution[expected] != 1 {
			t.Errorf("attribution at second %d is %v; expected %q", seconds, r.result.Attribution, expected)
		}
	}
	if median := r.histograms[LatencyPhoto].ComputePercentile(50); median < float64(InfiniteLatency.Milliseconds()) {
		t.Errorf("the median of refusals is %v ms; expected %v", median, InfiniteLatency)
	}
}
