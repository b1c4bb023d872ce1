package peer

import (
	"context"
	"encoding/json"
	"path/filepath"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	uplinkFileName = "holdfast-uplink.json"
	// Reads keep the measurement current. In case there are none, a stored one is repeated after storedMeasurementDelay,
	// and then every measurementInterval.
	storedMeasurementDelay = 4 * time.Hour
	measurementInterval    = 24 * time.Hour
	// The delay after a failed measurement grows fourfold from minMeasurementRetryDelay.
	minMeasurementRetryDelay = 15 * time.Second
	// The measurement is saved at most every uplinkSaveInterval, if it has changed by more than 1/uplinkSaveDivisor.
	uplinkSaveInterval = time.Minute
	uplinkSaveDivisor  = 8
	// Every link carries minLinkRate bytes per second, so a lower limit is the usable rate without a measurement.
	minLinkRate = 8 << 10
)

// loadMeasurement returns the zero value for a missing or unusable file, so that the peer measures again.
func loadMeasurement(directory string) (stored link.Measurement) {
	data, err := fsutil.ReadTextFile(filepath.Join(directory, uplinkFileName))
	if err != nil || json.Unmarshal(data, &stored) != nil || stored.BytesPerSecond < 0 || stored.BytesPerSecond > wire.MaxDeclaredBytes {
		return link.Measurement{}
	}
	return stored
}

// getUsableUplink returns the measured bytes per second up to the current limit, or 0 while they are unknown.
func (d *daemon) getUsableUplink() int64 {
	measured := d.uplink.Load().GetMeasurement().BytesPerSecond
	limit := d.getSendLimit()
	if limit > 0 && (limit < measured || measured == 0 && limit < minLinkRate) {
		return limit
	}
	return measured
}

// measureUplink returns when ctx ends.
func (d *daemon) measureUplink(ctx context.Context) {
	delay, retryDelay := time.Duration(0), minMeasurementRetryDelay
	if d.uplink.Load().GetMeasurement().BytesPerSecond > 0 {
		delay = storedMeasurementDelay
	}
	for syncutil.Sleep(ctx, delay) {
		switch addresses := d.linkedAddresses.Load(); {
		case addresses == nil || len(*addresses) == 0 || d.getRestriction() != restrictionNone:
			delay = time.Second
		case d.uplink.Load().MeasureCapacity(ctx):
			delay, retryDelay = measurementInterval, minMeasurementRetryDelay
			syncutil.Notify(d.uplinkSaveWakeup)
		default:
			delay, retryDelay = retryDelay, min(4*retryDelay, measurementInterval)
		}
	}
}

// saveMeasurements returns when ctx ends.
func (d *daemon) saveMeasurements(ctx context.Context) {
	saved := loadMeasurement(d.directory)
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.uplinkSaveWakeup:
		case <-time.After(uplinkSaveInterval):
		}
		current := d.uplink.Load().GetMeasurement()
		change := current.BytesPerSecond - saved.BytesPerSecond
		isCurrent := max(change, -change) <= saved.BytesPerSecond/uplinkSaveDivisor && current.IsLowerBound == saved.IsLowerBound
		if isCurrent || !d.isOwnDirectory(d.directory) {
			continue
		}
		data, _ := json.Marshal(current) // Its fields cannot fail.
		if err := fsutil.WriteFileAtomic(filepath.Join(d.directory, uplinkFileName), append(data, '\n'), 0o600); err != nil {
			d.logger.Warn("cannot save the measured uplink", "error", err)
		}
		saved = current
	}
}
