package http2conn

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
)

var zeroWindow = http2.Setting{ID: http2.SettingInitialWindowSize}

func writeText(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "text") }

func TestConnectionsShareOneBudgetOfRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(1<<20, 0)
		// These requests wait for the server, so none can be replaced.
		waitForEnd := func(writer http.ResponseWriter, request *http.Request) {
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}
		sendBlockedRequests := func(expectedCount int, fields ...string) *rawClient {
			t.Helper()
			client := dialRawWithBudget(t, waitForEnd, budget, zeroWindow).startReading()
			for index := range uint32(maxStreamCount) {
				client.sendRequest(2*index+1, http.MethodGet, "/", fields...)
			}
			events := client.takeEvents()
			runningCount, refusedCount := strings.Count(events, "status 200"), strings.Count(events, "REFUSED_STREAM")
			if runningCount != expectedCount || refusedCount != maxStreamCount-expectedCount {
				t.Errorf("%d requests run and %d were refused; expected %d to run, and the others to be refused", runningCount, refusedCount, expectedCount)
			}
			return client
		}
		first := sendBlockedRequests(86)
		// The reserve serves a further connection, even with the largest header.
		sendBlockedRequests(5)
		sendBlockedRequests(1, "padding", strings.Repeat("x", testHeaderBytes-1000))
		_ = first.conn.Close()
		synctest.Wait()
		sendBlockedRequests(86)
	})
}

func TestConnectionsShareOneBudgetOfUnreadBodies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(0, receiveWindowBytes)
		sendUnreadBody := func(expectedEvents string) *rawClient {
			t.Helper()
			client := dialRawWithBudget(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }, budget).startReading()
			client.sendRequest(1, http.MethodPut, "/")
			for range initialWindowBytes/maxFrameBytes + 1 {
				_ = client.WriteData(1, false, make([]byte, maxFrameBytes))
			}
			client.expectEvents(expectedEvents)
			return client
		}
		first := sendUnreadBody("")
		sendUnreadBody("goaway 1 FLOW_CONTROL_ERROR")
		_ = first.conn.Close()
		synctest.Wait()
		sendUnreadBody("")
	})
}

func TestResponseWithoutDeadlineStopsWaitingForWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := dialRaw(t, writeText, zeroWindow).startReading()
		time.Sleep(time.Second) // The idle timer of the connection must not expire at the same instant.
		client.sendRequest(1, http.MethodGet, "/")
		time.Sleep(testIdleTimeout - time.Second)
		client.expectEvents("1 status 200")
		time.Sleep(time.Second)
		client.expectEvents("1 reset INTERNAL_ERROR")
	})
}

func TestClientThatNeverReadsGetsNoOtherRequestsRefused(t *testing.T) {
	const requestCount = 20
	for _, blockedCount := range []int{1, 10} {
		synctest.Test(t, func(t *testing.T) {
			// Each connection's fair share exceeds requestCount.
			budget := NewBudget(int64(blockedCount)<<20, 0)
			countRefusals := func() int {
				client := dialRawWithBudget(t, func(writer http.ResponseWriter, request *http.Request) {
					time.Sleep(time.Millisecond)
					writeText(writer, request)
				}, budget).startReading()
				for index := range uint32(requestCount) {
					client.sendRequest(2*index+1, http.MethodGet, "/")
				}
				time.Sleep(time.Second)
				return requestCount - strings.Count(client.takeEvents(), "status 200")
			}
			if count := countRefusals(); count > 0 {
				t.Fatalf("an idle server refused %d requests; expected none", count)
			}
			for range blockedCount {
				blocked := dialRawWithBudget(t, writeText, budget, zeroWindow).startReading()
				for index := range uint32(maxStreamCount) {
					blocked.sendRequest(2*index+1, http.MethodGet, "/")
				}
				blocked.takeEvents()
			}
			if count := countRefusals(); count > 0 {
				t.Errorf("%d of %d requests were refused beside %d connections that never read; expected none", count, requestCount, blockedCount)
			}
		})
	}
}

// meteredTransport has the deadlines of a real connection.
type meteredTransport struct {
	pipeTransport
	progress *httpbody.SharedConnection
}

func (t meteredTransport) GetDeadlines() (read, write time.Time) { return t.progress.GetDeadlines() }

func TestOnlyStalledReadsAreReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unstarted, started := &stream{id: 1, isRead: true, isSending: true}, &stream{id: 3, isRead: true, isSending: true, hasResponse: true}
		writing, change, loading := &stream{id: 5, isRead: true, isSending: true}, &stream{id: 7, isSending: true}, &stream{id: 9, isRead: true}
		progress := new(httpbody.SharedConnection)
		c := &conn{
			streams: map[uint32]*stream{3: started, 5: writing, 7: change, 9: loading},
			sender:  sender{writingStream: writing}, transport: meteredTransport{progress: progress},
		}
		expectStream := func(state string, expected *stream) {
			t.Helper()
			if actual := c.findStalledStream(); actual != expected {
				t.Errorf("%s, the stream to replace is %+v; expected %+v", state, actual, expected)
			}
		}
		progress.AddSentBytes(httpbody.MinProgressBytes / 4)
		time.Sleep(httpbody.DefaultStallTimeout*5/4 - time.Second)
		expectStream("within the stall timeout", nil)
		c.streams[1] = unstarted
		expectStream("with an unsent header", unstarted)
		time.Sleep(2 * time.Second)
		expectStream("with an unsent header, after the stall timeout", unstarted)
		delete(c.streams, 1)
		expectStream("after the stall timeout", started)
		started.sendWindow, c.sendWindow, c.writeStartTime = 1, 1, time.Now()
		expectStream("after a pause of the handlers", nil)
		time.Sleep(httpbody.DefaultStallTimeout + time.Second)
		expectStream("behind a stalled write", started)
	})
}

func TestClientWithinStallTimeoutGetsNoOtherRequestsRefused(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		progress := new(httpbody.SharedConnection)
		paused := &conn{Config: Config{Budget: NewBudget(1<<20, 0)}, streams: map[uint32]*stream{}, transport: meteredTransport{progress: progress}}
		paused.controlFramer, paused.isFlushing = http2.NewFramer(io.Discard, nil), true
		for id := uint32(1); paused.tryCharge(handlerBytes); id += 2 {
			paused.streams[id] = &stream{conn: paused, id: id, cancel: func() {}, cost: handlerBytes, isRead: true, isSending: true, hasResponse: true}
		}
		progress.AddSentBytes(1)
		other := &conn{Config: paused.Config, requestBytes: reservedRequestBytes}
		other.runLocked(func() {
			if !other.chargeRequest(handlerBytes) {
				symptom = errors.New("a request beyond its connection's reserve was refused")
			}
			time.Sleep(httpbody.DefaultStallTimeout + time.Second)
			if !other.chargeRequest(handlerBytes) {
				t.Fatal("a request was refused after the stall timeout of the budget's holder")
			}
		})
	})
	testutil.ExpectFailure(t, "paused HTTP/2 clients keep the budget of requests for the stall timeout", symptom)
}
