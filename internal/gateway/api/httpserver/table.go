package httpserver

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fairshare"
)

const (
	// One part in waitingShare of the connections never has a running request, so that a new connection finds one to replace.
	waitingShare = 8
	// The connection that has waited longest among evictionSampleSize is closed.
	evictionSampleSize = 16 * waitingShare
	// A connection that has waited for less than minIdleTime is probably in use. Its client would dial again, so at most
	// one such connection is closed in each evictionInterval.
	minIdleTime      = 500 * time.Millisecond
	evictionInterval = 2 * time.Millisecond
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
		maxCount: maxCount, busyConnections: fairshare.Budget{Limit: int64(maxCount - maxCount/waitingShare)}, entries: map[*connectionEntry]struct{}{},
	}
}

type connectionEntry struct {
	table  *connectionTable
	socket net.Conn
	client fairshare.Client
	// draining ends when the connection should close after its running requests.
	draining context.Context
	// isProxied is set by a request with X-Forwarded-For.
	isProxied, isClosed atomic.Bool

	mutex sync.Mutex
	// requestCount is the number of admitted requests that are running. Without one, the connection waits for a request.
	requestCount int
	// waitStart is the time of the accept, or of the latest request's refusal or end.
	waitStart time.Time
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
	entry := &connectionEntry{table: t, socket: socket, client: fairshare.IdentifyClient(socket.RemoteAddr()), draining: draining, waitStart: time.Now()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.entries) >= t.maxCount {
		victim := t.selectVictim(time.Now().Add(-minWaitTime))
		if victim == nil {
			return nil
		}
		delete(t.entries, victim)
		_ = victim.socket.Close()
	}
	t.entries[entry] = struct{}{}
	return entry
}

// selectVictim samples in the map's random order, so that a request needs no shared lock to keep an exact order. It spares
// a connection whose request has arrived but has not been read, as after a pause of the process.
func (t *connectionTable) selectVictim(latestWaitStart time.Time) (victim *connectionEntry) {
	sampleCount := 0
	for entry := range t.entries {
		if waitStart, isWaiting := entry.getWaitStart(); isWaiting && !waitStart.After(latestWaitStart) && countUnreadBytes(entry.socket) == 0 {
			victim, latestWaitStart = entry, waitStart
		}
		if sampleCount++; sampleCount == evictionSampleSize {
			break
		}
	}
	return victim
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

func (e *connectionEntry) getWaitStart() (waitStart time.Time, isWaiting bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.waitStart, e.requestCount == 0
}

// beginRequest reports whether the client may hold this connection with a request. endRequest must then follow.
func (e *connectionEntry) beginRequest(request *http.Request) (isAdmitted bool) {
	if request.Header["X-Forwarded-For"] != nil {
		e.isProxied.Store(true)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.requestCount == 0 && !e.table.busyConnections.TryAcquire(e.client, 1) {
		e.waitStart = time.Now()
		return false
	}
	e.requestCount++
	return true
}

func (e *connectionEntry) endRequest() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.requestCount--; e.requestCount == 0 {
		e.waitStart = time.Now()
		e.table.busyConnections.Release(e.client, 1)
	}
}

// removeEntry may be called repeatedly.
func (e *connectionEntry) removeEntry() {
	e.table.mutex.Lock()
	defer e.table.mutex.Unlock()
	delete(e.table.entries, e)
}
