package replicator

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstoretest"
	"github.com/selwyn-commons/holdfast/internal/logstore/store"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// slowStore is a Pool with one store behind a link of bytesPerSecond, in the virtual time of synctest.
type slowStore struct {
	mux            *link.Mux
	bytesPerSecond int
	isDown         atomic.Bool
	receivedBytes  atomic.Int64
	mutex          sync.Mutex
	idleAt         time.Time
}

func (s *slowStore) Get(string) link.Caller { return s }

func (s *slowStore) Call(ctx context.Context, request link.Request) (link.Response, error) {
	if s.isDown.Load() {
		return link.Response{}, link.Errorf(link.CodeUnavailable, "the store is down")
	}
	byteCount := len(request.Header) + len(request.Payload)
	s.receivedBytes.Add(int64(byteCount))
	s.mutex.Lock()
	delay := max(time.Until(s.idleAt), 0) + time.Duration(byteCount)*time.Second/time.Duration(s.bytesPerSecond)
	s.idleAt = time.Now().Add(delay)
	s.mutex.Unlock()
	if !syncutil.Sleep(ctx, delay) {
		return link.Response{}, ctx.Err()
	}
	return s.mux.Call(ctx, request)
}

// Together, the first chunks of the groups need longer than chunkTimeout, and their first appends longer than callTimeout.
func TestGroupsCatchUpOverOneSlowLinkWithoutRepetition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount, entryCount, entryBytes, bytesPerSecond = 40, 10, 4000, 20_000
		const backlogBytes = groupCount * (snapshotChunkBytes*snapshotChunkCount + entryCount*entryBytes)
		slow := &slowStore{mux: link.NewMux(), bytesPerSecond: bytesPerSecond}
		opened, err := store.Open(store.Options{Directory: "/store", Filesystem: vfs.NewMem()}, slow.mux)
		testutil.RequireNoError(t, err)
		defer opened.Close()
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()

		slow.isDown.Store(true)
		history := logstoretest.NewHistory().AddEntries(1, 1+entryCount, strings.Repeat("x", entryBytes))
		config := Config{
			Authority: &logstorepb.Authority{Ballot: 1}, Pool: slow, Windows: NewWindows(slow), Logger: slog.New(slog.DiscardHandler), Notify: func() {},
		}
		var leaders []*testLeader
		for ; config.GroupID < groupCount; config.GroupID++ {
			l := &testLeader{t: t, history: history, stateIndex: 1}
			config.Source = l
			l.Replicator, leaders = New(config), append(leaders, l)
			l.SetStores([]string{"slow"})
			l.Advance(1+entryCount, 1+entryCount)
			running.Go(func() { l.Run(ctx) })
		}
		synctest.Wait()
		slow.isDown.Store(false)

		startTime := time.Now()
		for currentCount := 0; currentCount < groupCount; {
			time.Sleep(2 * callTimeout)
			currentCount = 0
			for _, l := range leaders {
				progress := l.GetProgress()["slow"]
				if progress.Err != nil {
					t.Fatalf("after %v, group %d has the error %v; expected none while the store takes data", time.Since(startTime), l.config.GroupID, progress.Err)
				}
				if progress.SyncedIndex == 1+entryCount {
					currentCount++
				}
			}
			if receivedBytes := slow.receivedBytes.Load(); receivedBytes > backlogBytes*5/4 || time.Since(startTime) > 2*backlogBytes/bytesPerSecond*time.Second {
				t.Fatalf("after %v and %d bytes, %d groups are current; the backlog has %d bytes", time.Since(startTime), receivedBytes, currentCount, backlogBytes)
			}
		}
	})
}
