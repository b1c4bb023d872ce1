package wire

import (
	"fmt"
	"time"
)

const (
	// DefaultRetention is how long a deleted or overwritten object is kept, unless the operator has chosen otherwise.
	DefaultRetention = 30 * 24 * time.Hour
	// MaxRetention keeps sums of retentions within a time.Duration.
	MaxRetention = 100 * 365 * 24 * time.Hour
)

// GetRetention returns how long the cluster keeps a deleted or overwritten object.
func (s *Settings) GetRetention() time.Duration {
	if s == nil || s.RetentionMs == nil {
		return DefaultRetention
	}
	return time.Duration(*s.RetentionMs) * time.Millisecond
}

// SetRetention sets the result of GetRetention. Zero retains nothing.
func (s *Settings) SetRetention(retention time.Duration) {
	s.RetentionMs = new(retention.Milliseconds())
}

// GetRetention returns how long a deleted or overwritten object of bucket is kept.
func (d *Directory) GetRetention(bucket string) time.Duration {
	if retentionMs, isSet := d.GetBucketRetentionMs()[bucket]; isSet {
		return time.Duration(retentionMs) * time.Millisecond
	}
	return d.GetSettings().GetRetention()
}

// ApplyRetentionChange changes nothing if it fails.
func (d *Directory) ApplyRetentionChange(change *RetentionChange) error {
	switch err := ValidateRetentionMs(change.GetRetentionMs()); {
	case err != nil:
		return err
	case change.Bucket == "":
		d.Settings.RetentionMs = change.RetentionMs
	case change.RetentionMs == nil:
		delete(d.BucketRetentionMs, change.Bucket)
	case d.BucketRetentionMs == nil:
		d.BucketRetentionMs = map[string]int64{change.Bucket: *change.RetentionMs}
	default:
		d.BucketRetentionMs[change.Bucket] = *change.RetentionMs
	}
	return nil
}

// ValidateRetentionMs accepts zero to MaxRetention.
func ValidateRetentionMs(retentionMs int64) error {
	if retentionMs < 0 || retentionMs > MaxRetention.Milliseconds() {
		return fmt.Errorf("retention is %d ms; expected 0s to 100y", retentionMs)
	}
	return nil
}
