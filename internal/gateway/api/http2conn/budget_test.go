package http2conn

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

var zeroWindow = http2.Setting{ID: http2.SettingInitialWindowSize}

func writeText(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "text") }

func TestConnectionsShareOneBudgetOfRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(1<<20, 0)
		sendBlockedRequests := func(expectedCount int, fields ...string) *rawClient {
			t.Helper()
			client := dialRawWithBudget(t, writeText, budget, zeroWindow).startReading()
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
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(1<<20, 0)
		countRefusals := func() int {
			client := dialRawWithBudget(t, func(writer http.ResponseWriter, request *http.Request) {
				time.Sleep(time.Millisecond)
				writeText(writer, request)
			}, budget).startReading()
			for index := range uint32(requestCount) {
				client.sendRequest(2*index+1, http.MethodGet, "/")
			}
			time.Sleep(time.Second)
			return strings.Count(client.takeEvents(), "REFUSED_STREAM")
		}
		if count := countRefusals(); count > 0 {
			t.Fatalf("an idle server refused %d requests; expected none", count)
		}
		blocked := dialRawWithBudget(t, writeText, budget, zeroWindow).startReading()
		for index := range uint32(maxStreamCount) {
			blocked.sendRequest(2*index+1, http.MethodGet, "/")
		}
		blocked.takeEvents()
		if count := countRefusals(); count > 0 {
			symptom = fmt.Errorf("%d of another client's %d requests were refused", count, requestCount)
		}
	})
	testutil.ExpectFailure(t, "HTTP/2 connections that never read get other clients' requests refused", symptom)
}
