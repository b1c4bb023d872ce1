package hub

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const (
	// The file of last-seen times is saved within minSaveInterval of a change of presence, plus a second for each
	// savedPeersPerSecond. While peers stay online, it is saved every maxSaveInterval.
	minSaveInterval     = time.Second
	maxSaveInterval     = time.Minute
	savedPeersPerSecond = 2000
)

// lastSeenFile has the Unix time in milliseconds at which each peer was last online.
type lastSeenFile struct {
	Version int              `json:"version"`
	TimesMs map[uint64]int64 `json:"times_ms"`
}

// loadLastSeen reads the visits of earlier processes, which no coordinator may have seen. An unusable file counts as empty.
func (h *Hub) loadLastSeen() {
	var file lastSeenFile
	data, err := os.ReadFile(h.config.LastSeenPath)
	if err == nil {
		err = json.Unmarshal(data, &file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		h.config.Logger.Warn("the peers' last-seen times are unusable", "path", h.config.LastSeenPath, "error", err)
	}
	for peerID, timeMs := range file.TimesMs {
		// A time in the future would keep a peer from expiring.
		h.log.departures[peerID] = time.Now().Add(-max(time.Since(time.UnixMilli(timeMs)), 0))
	}
}

// saveLastSeen keeps the file current until ctx ends.
func (h *Hub) saveLastSeen(ctx context.Context) {
	var savedCursor uint64
	var savedAt time.Time
	for interval, isRunning := minSaveInterval, true; isRunning; {
		select {
		case <-ctx.Done():
			isRunning = false
		case <-time.After(interval):
		}
		l := h.log
		l.mutex.RLock()
		if l.cursor == savedCursor && (len(l.online) == 0 || isRunning && time.Since(savedAt) < maxSaveInterval) {
			l.mutex.RUnlock()
			continue
		}
		file := lastSeenFile{Version: 1, TimesMs: map[uint64]int64{}}
		for _, departures := range []map[uint64]time.Time{l.olderDepartures, l.departures} {
			for peerID, departedAt := range departures {
				file.TimesMs[peerID] = departedAt.UnixMilli()
			}
		}
		savedCursor, savedAt = l.cursor, time.Now()
		for peerID := range l.online {
			file.TimesMs[peerID] = savedAt.UnixMilli()
		}
		l.mutex.RUnlock()
		interval = minSaveInterval + time.Duration(len(file.TimesMs)/savedPeersPerSecond)*time.Second
		if err := fsutil.WriteJSONAtomic(h.config.LastSeenPath, file); err != nil {
			h.config.Logger.Warn("cannot save the peers' last-seen times", "error", err)
			savedCursor, interval = 0, maxSaveInterval
		}
	}
}
