package httpserver

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
)

func serveRefusal(writer http.ResponseWriter, _ *http.Request) {
	writer.WriteHeader(http.StatusServiceUnavailable)
}

func TestWaitingRequestsLeaveConnectionsForRefusals(t *testing.T) {
	const maxConnections = 64
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		var waitingCount atomic.Int64
		handler := newHandler(func(http.ResponseWriter, *http.Request) { waitingCount.Add(1); <-release })
		server := startServerOn(t, testutil.NewPipeListener(), Config{
			Handler: handler, RefusalHandler: http.HandlerFunc(serveRefusal), MaxConnections: maxConnections,
		}, false)
		var waitingConns []testConn
		for index := range 3 * maxConnections {
			conn := server.dial()
			conn.sendRead("/special")
			if synctest.Wait(); int(waitingCount.Load()) > index {
				waitingConns = append(waitingConns, conn)
				continue
			}
			// A refusal keeps its connection, in both servers of HTTP/1.
			conn.receive("GET", http.StatusServiceUnavailable)
			_, _ = io.WriteString(conn, "DELETE /special HTTP/1.1\r\nHost: test\r\n\r\n")
			conn.receive("DELETE", http.StatusServiceUnavailable)
		}
		if count := len(waitingConns); count < maxConnections*3/4 || count > maxConnections*7/8 {
			t.Errorf("%d of %d connections have a running request; expected 3/4 to 7/8", count, maxConnections)
		}
		upload := server.dial()
		_, _ = io.WriteString(upload, "PUT / HTTP/1.1\r\nHost: test\r\nContent-Length: 1\r\n\r\nx")
		upload.receive("PUT", http.StatusOK)
		close(release)
		for _, conn := range waitingConns {
			conn.receive("GET", http.StatusOK)
		}
		synctest.Wait()
		server.dialReadLoop()
	})
}

func TestClientsOfOneProxyHaveSeparateSharesOfConnections(t *testing.T) {
	const maxConnections = 512
	table := newConnectionTable(maxConnections)
	ctx := admission.WithClient(t.Context(), &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1)}, false)
	beginRequest := func(entry *connectionEntry, clientAddress string) requestVerdict {
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
		request.RemoteAddr, request.Header["X-Forwarded-For"] = "10.0.0.1:1234", []string{clientAddress}
		return entry.beginRequest(request)
	}
	var busyEntries []*connectionEntry
	for range maxConnections {
		if entry := (&connectionEntry{table: table}); beginRequest(entry, "192.0.2.1") == verdictAdmitted {
			busyEntries = append(busyEntries, entry)
		}
	}
	if len(busyEntries) == maxConnections {
		t.Fatal("one client has every connection")
	}
	if beginRequest(&connectionEntry{table: table}, "192.0.2.2") != verdictAdmitted {
		t.Error("the proxy's idle client was refused")
	}
	// Over HTTP/2, another client's request can be a connection's last. That must release the first client's charge.
	for _, entry := range busyEntries {
		verdict := beginRequest(entry, "192.0.2.3")
		entry.endRequest(verdictAdmitted)
		entry.endRequest(verdict)
	}
	for index, entry := range busyEntries[1:] {
		if beginRequest(entry, "192.0.2.1") != verdictAdmitted {
			t.Fatalf("the first client has regained %d of %d connections", index, len(busyEntries))
		}
	}
}

func TestNewConnectionsReplaceRecentOnesSlowly(t *testing.T) {
	const maxConnections, newCount = 16, 100
	synctest.Test(t, func(t *testing.T) {
		server := startServerOn(t, testutil.NewPipeListener(), Config{Handler: http.HandlerFunc(serveContent), MaxConnections: maxConnections}, false)
		measureDials := func(count int) time.Duration {
			startTime := time.Now()
			for range count {
				server.dialReadLoop()
			}
			return time.Since(startTime)
		}
		measureDials(maxConnections)
		time.Sleep(minIdleTime)
		if duration := measureDials(maxConnections); duration != 0 {
			t.Errorf("replacing idle connections took %v; expected no wait", duration)
		}
		if duration := measureDials(newCount); duration != newCount*evictionInterval {
			t.Errorf("replacing %d recent connections took %v; expected %v each", newCount, duration, evictionInterval)
		}
	})
}

// pausedCloseConn is a socket whose Close waits for mayClose, as if the closing thread had been descheduled.
type pausedCloseConn struct {
	net.Conn
	mayClose chan struct{}
}

func (c pausedCloseConn) Close() error {
	<-c.mayClose
	return c.Conn.Close()
}

type pausedCloseListener struct {
	net.Listener
	mayClose chan struct{}
}

func (l pausedCloseListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return pausedCloseConn{conn, l.mayClose}, err
}

func TestEvictedConnectionBeginsNoResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipes, mayClose := testutil.NewPipeListener(), make(chan struct{})
		var requestCount atomic.Int64
		server := startServerOn(t, pausedCloseListener{pipes, mayClose}, Config{
			Handler: newHandler(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }), MaxConnections: 1,
		}, false)
		server.listener = pipes
		evicted := server.dialReadLoop()
		time.Sleep(minIdleTime)
		server.dial()
		synctest.Wait()
		evicted.sendRead("/special")
		synctest.Wait()
		close(mayClose)
		if evicted.expectEnd(); requestCount.Load() > 0 {
			t.Error("the handler ran on a connection that was being closed")
		}
	})
}

func TestConnectionIsNotEvictedBeforeItsLastBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startServerOn(t, testutil.NewPipeListener(), Config{Handler: http.HandlerFunc(serveContent), MaxConnections: 1}, false)
		// The handler returns at once, and net/http's write of its buffer waits for this client.
		conn := server.dial()
		_, _ = io.WriteString(conn, "DELETE /?size=1000 HTTP/1.1\r\nHost: test\r\n\r\n")
		time.Sleep(minIdleTime)
		server.dial().expectEnd()
		conn.receive("DELETE", http.StatusOK)
	})
}

func TestSecureResponseNeedsNoBufferForItsRecords(t *testing.T) {
	server := startServer(t, Config{Handler: http.HandlerFunc(serveContent)}, true)
	// This stands for the writes that wait for slow clients.
	if !server.heldMemory.TryAcquire(0, heldMemoryBytes) {
		t.Fatal("an idle server uses memory for writes")
	}
	conn := server.dialReadLoop()
	conn.sendRead("/?size=500000")
	if _, body := conn.receive("GET", http.StatusOK); !bytes.Equal(body, makeContent(500000)) {
		t.Error("a response without a buffer for its records has other bytes")
	}
}
