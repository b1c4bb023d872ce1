package httpserver

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fairshare"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
)

const (
	// Running requests leave one part in waitingShare of the connections, so that a new connection finds one to replace. Those
	// with a body leave only one in uploadWaitingShare, because their refusal costs the connection and the bytes on their way.
	waitingShare       = 8
	uploadWaitingShare = 64
	// The connection that has waited longest is closed, among evictionSampleSize without a request or maxVisitCount in all.
	evictionSampleSize = 32
	maxVisitCount      = 8 * uploadWaitingShare
	// A connection that has waited for less than minIdleTime is probably in use. Its client would dial again, so at most
	// one such connection is closed in each evictionInterval.
	minIdleTime      = 500 * time.Millisecond
	evictionInterval = 2 * time.Millisecond
	// A refused request keeps its connection open for at most refusalTimeout, because no budget counts it.
	refusalTimeout = 10 * time.Second
)

// connectionTable bounds the number of open connections, and of those with a running request.
type connectionTable struct {
	maxCount int
	// busyConnections counts the connections with a running request.
	busyConnections fairshare.Budget

	mutex   sync.Mutex
	entries map[*connectionEntry]struct{}
}

func newConnectionTable(maxCount int) *connectionTable {
	return &connectionTable{
		maxCount: maxCount, busyConnections: fairshare.Budget{Limit: int64(maxCount - maxCount/uploadWaitingShare)}, entries: map[*connectionEntry]struct{}{},
	}
}

type connectionEntry struct {
	table  *connectionTable
	socket net.Conn
	id     uint64
	// draining ends when the connection should close after its running requests.
	draining context.Context
	// isProxied is set by a request with X-Forwarded-For.
	isProxied, isClosed atomic.Bool

	mutex sync.Mutex
	// requestCount is the number of admitted requests that are running. Without one, the connection waits for a request.
	requestCount int
	// chargedClient is the client of the request that made requestCount positive. A proxy reuses its connection for others.
	chargedClient fairshare.Client
	// waitStart is the time of the accept, or of the latest response's end. During a refusal, it is in the future.
	waitStart time.Time
	isEvicted bool
}

func (e *connectionEntry) describeHTTP1Connection() changeguard.Connection {
	return changeguard.Connection{Socket: e.socket, SequentialID: e.id}
}

// acceptConnection is addConnection, after a pause if that would close a connection that is in use. New connections wait in
// the kernel's backlog meanwhile.
func (t *connectionTable) acceptConnection(socket net.Conn, draining context.Context) *connectionEntry {
	if entry := t.addConnection(socket, draining, minIdleTime); entry != nil {
		return entry
	}
	time.Sleep(evictionInterval)
	return t.addConnection(socket, draining, 0)
}

// addConnection closes a connection that has waited minWaitTime for a request if the table is full, so that silent clients
// cannot lock others out. It returns nil if it finds none.
func (t *connectionTable) addConnection(socket net.Conn, draining context.Context, minWaitTime time.Duration) *connectionEntry {
	entry := &connectionEntry{table: t, socket: socket, id: rand.Uint64(), draining: draining, waitStart: time.Now()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.entries) >= t.maxCount && !t.evictConnection(time.Now().Add(-minWaitTime)) {
		return nil
	}
	t.entries[entry] = struct{}{}
	return entry
}

// evictConnection samples in the map's random order, so that a request needs no shared lock to keep an exact order. It
// requires the mutex, and reports whether it has closed a connection.
func (t *connectionTable) evictConnection(latestWaitStart time.Time) bool {
	var victim *connectionEntry
	sampleCount, visitCount := 0, 0
	for entry := range t.entries {
		if visitCount++; visitCount > maxVisitCount {
			break
		} else if entry.hasRequest() {
			continue
		}
		if waitStart, isIdle := entry.getWaitStart(latestWaitStart); isIdle {
			victim, latestWaitStart = entry, waitStart
		}
		if sampleCount++; sampleCount == evictionSampleSize {
			break
		}
	}
	if victim == nil || !victim.tryEvict(latestWaitStart) {
		return false
	}
	delete(t.entries, victim)
	_ = victim.socket.Close()
	return true
}

// hasEntry reports whether isSelected is true for an open connection.
func (t *connectionTable) hasEntry(isSelected func(*connectionEntry) bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for entry := range t.entries {
		if isSelected(entry) {
			return true
		}
	}
	return false
}

func (t *connectionTable) closeSockets() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for entry := range t.entries {
		_ = entry.socket.Close()
	}
}

func (e *connectionEntry) hasRequest() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.requestCount > 0
}

func (e *connectionEntry) getChargedClient() fairshare.Client {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.chargedClient
}

// getWaitStart reports whether the connection has waited for a request since latestWaitStart or earlier, with nothing on its way.
// A request can be unread after a pause of the process. An unacknowledged response has the time of the minimum rate.
func (e *connectionEntry) getWaitStart(latestWaitStart time.Time) (waitStart time.Time, isIdle bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.requestCount > 0 || e.waitStart.After(latestWaitStart) || countUnreadBytes(e.socket) > 0 {
		return e.waitStart, false
	}
	byteCount := countUnacknowledgedBytes(e.socket)
	return e.waitStart, byteCount == 0 || time.Since(e.waitStart) > httpbody.DefaultStallTimeout*time.Duration(2+byteCount/httpbody.MinProgressBytes)
}

// tryEvict fails if a request has begun since the wait from waitStart. Otherwise none begins afterwards, so the caller's
// close cuts no response short.
func (e *connectionEntry) tryEvict(waitStart time.Time) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isEvicted = e.requestCount == 0 && e.waitStart.Equal(waitStart)
	return e.isEvicted
}

// requestVerdict is the result of beginRequest.
type requestVerdict uint8

const (
	// verdictNone is for a request on an evicted connection, which must get no byte.
	verdictNone requestVerdict = iota
	verdictRefused
	verdictAdmitted
)

// beginRequest decides whether the client may hold this connection with a request. endRequest follows the response's last byte.
func (e *connectionEntry) beginRequest(request *http.Request) requestVerdict {
	if request.Header["X-Forwarded-For"] != nil {
		e.isProxied.Store(true)
	}
	limit := e.table.busyConnections.Limit
	if request.ContentLength == 0 {
		limit = int64(e.table.maxCount - e.table.maxCount/waitingShare)
	}
	client := admission.IdentifyClient(admission.WithForwardedClient(request))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case e.isEvicted:
		return verdictNone
	case e.requestCount > 0:
	case e.table.busyConnections.TryAcquireWithin(client, 1, limit):
		e.chargedClient = client
	default:
		e.waitStart = time.Now().Add(refusalTimeout)
		return verdictRefused
	}
	e.requestCount++
	return verdictAdmitted
}

func (e *connectionEntry) endRequest(verdict requestVerdict) {
	if verdict == verdictNone {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.waitStart = time.Now(); verdict == verdictAdmitted {
		if e.requestCount--; e.requestCount == 0 {
			e.table.busyConnections.Release(e.chargedClient, 1)
		}
	}
}

// removeEntry may be called repeatedly.
func (e *connectionEntry) removeEntry() {
	e.table.mutex.Lock()
	defer e.table.mutex.Unlock()
	delete(e.table.entries, e)
}
