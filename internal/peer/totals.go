package peer

import (
	"context"
	"encoding/json"
	"path/filepath"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
)

const (
	totalsFileName     = "holdfast-totals.json"
	totalsSaveInterval = time.Minute
	// minUnsavedBytes is days of an idle peer's heartbeats, so that the totals do not wake its disk.
	minUnsavedBytes = 16 << 20
)

// Totals is a peer's traffic since it first ran a release that counts it.
type Totals struct {
	Since         time.Time `json:"since,omitzero"`
	SentBytes     int64     `json:"sent_bytes"`
	ReceivedBytes int64     `json:"received_bytes"`
}

// loadTotals returns the zero value for a missing or unusable file.
func loadTotals(directory string) (totals Totals) {
	data, err := fsutil.ReadTextFile(filepath.Join(directory, totalsFileName))
	if err != nil || json.Unmarshal(data, &totals) != nil || min(totals.SentBytes, totals.ReceivedBytes) < 0 {
		return Totals{}
	}
	return totals
}

func (d *daemon) getTotals() Totals {
	totals := d.startTotals
	if totals.Since.IsZero() {
		totals.Since = d.startTime.UTC().Truncate(time.Second)
	}
	sentBytes, receivedBytes := d.traffic.counter.GetBytes()
	totals.SentBytes, totals.ReceivedBytes = totals.SentBytes+sentBytes, totals.ReceivedBytes+receivedBytes
	return totals
}

// saveTotalsChanges saves once more when ctx ends. A crash loses the last minute's traffic, or up to minUnsavedBytes.
func (d *daemon) saveTotalsChanges(ctx context.Context) {
	for saved, isRunning := d.startTotals, true; isRunning; {
		isRunning = syncutil.Sleep(ctx, totalsSaveInterval)
		current := d.getTotals()
		unsavedBytes := current.SentBytes + current.ReceivedBytes - saved.SentBytes - saved.ReceivedBytes
		isDue := !isRunning || saved.Since.IsZero() || unsavedBytes >= minUnsavedBytes
		if !isDue || unsavedBytes == 0 || !d.isOwnDirectory(d.directory) {
			continue
		}
		data, _ := json.Marshal(current) // Its fields cannot fail.
		if err := pack.WriteWithReserve(d.directory, func() error { return overwriteJSON(filepath.Join(d.directory, totalsFileName), data) }); err != nil {
			d.logger.Warn("cannot save the lifetime totals", "error", err)
		}
		saved = current
	}
}
