package upload

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const (
	// A session whose client leaves after minDetachAge continues its writes for up to detachTimeout, so that a retry can
	// attach to it. A younger one is cheap to repeat.
	minDetachAge  = 5 * time.Second
	detachTimeout = 5 * time.Minute
	// maxDetachedCount bounds those sessions, whose bodies stay in UploadMemory or the spool.
	maxDetachedCount = 256
)

// sessionKey includes the credential, so that an upload's duration says nothing about another credential's attempts.
type sessionKey struct {
	id              crypt.FileID
	accessKey       string
	foundGeneration uint64
}

func newSessionKey(ctx context.Context, id crypt.FileID, upload *Upload) sessionKey {
	return sessionKey{id: id, accessKey: getAccessKey(ctx), foundGeneration: upload.FoundGeneration}
}

// getAccessKey returns "" for the gateway's own work.
func getAccessKey(ctx context.Context) string {
	if actor := auth.GetActor(ctx); actor != nil {
		return actor.AccessKey
	}
	return ""
}

// detachedSession has no client, and so commits nothing.
type detachedSession struct {
	// Closing attached asks the session's goroutine to send it to handover. That is closed if the session has ended.
	attached chan struct{}
	handover chan *uploadSession
}

type detachedTable struct {
	mutex    sync.Mutex
	sessions map[sessionKey]detachedSession
}

// detach reports whether a goroutine has taken over a session whose client has left.
func (s *uploadSession) detach(key sessionKey) bool {
	if s.file == nil || s.size <= maxSharedFileBytes || time.Since(s.startedAt) < minDetachAge {
		return false
	}
	table, entry := &s.uploader.detached, detachedSession{make(chan struct{}), make(chan *uploadSession, 1)}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if _, exists := table.sessions[key]; exists || len(table.sessions) >= maxDetachedCount {
		return false
	}
	table.sessions[key] = entry
	s.uploader.config.StartGoroutine(func() {
		defer close(entry.handover)
		if s.waitForRetry(entry.attached) {
			entry.handover <- s
			return
		}
		table.mutex.Lock()
		if table.sessions[key] == entry {
			delete(table.sessions, key)
		}
		table.mutex.Unlock()
		s.finish()
	})
	return true
}

// waitForRetry keeps the generation alive, and reports whether attached was closed in time.
func (s *uploadSession) waitForRetry(attached <-chan struct{}) bool {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for end := time.Now().Add(detachTimeout); time.Now().Before(end) && !s.isAborted.Load(); s.renewIfDue() {
		select {
		case <-attached:
			return true
		case <-s.transferContext.Done():
			return false
		case <-ticker.C:
		}
	}
	return false
}

// attachSession returns the detached session of an earlier attempt, or nil. The copies that were synced meanwhile count
// only after a proof of every byte. The caller runs the session, which repeats the intent and commits for the new request.
func (u *Uploader) attachSession(key sessionKey) *uploadSession {
	u.detached.mutex.Lock()
	entry, exists := u.detached.sessions[key]
	delete(u.detached.sessions, key)
	u.detached.mutex.Unlock()
	if !exists {
		return nil
	}
	close(entry.attached)
	s := <-entry.handover
	if s == nil {
		return nil
	}
	// A target that failed gets the new attempt that a new session would give it.
	s.targets, s.failedPeerIDs = slices.DeleteFunc(s.targets, func(t *uploadTarget) bool { return t.state.Load() == targetFailed }), nil
	for _, target := range s.targets {
		if target.state.Load() == targetSynced {
			target.markRunning()
			s.transfers.Go(func() { s.finishTarget(target, s.verifyOrRewriteCopy(s.transferContext, target)) })
		}
	}
	return s
}
