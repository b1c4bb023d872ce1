package syncutil

import (
	"sync/atomic"
	"time"
)

// Lease is a holder's record of a permission that expires. The zero value has expired. It is safe for concurrent use.
type Lease struct{ expiry atomic.Pointer[time.Time] }

// Renew sets the expiry, which must be zero or derive from time.Now.
func (l *Lease) Renew(expiry time.Time) { l.expiry.Store(&expiry) }

// IsValid reports whether the lease is valid now.
func (l *Lease) IsValid() bool { return l.IsValidAt(time.Now()) }

// IsValidAt reports whether the lease is valid at a result of time.Now.
func (l *Lease) IsValidAt(now time.Time) bool {
	expiry := l.expiry.Load()
	// The monotonic clock runs while the process is stopped, but only the wall clock runs while the machine is suspended.
	return expiry != nil && now.Before(*expiry) && now.UnixNano() < expiry.UnixNano()
}

// GetAge is time.Since, but includes the time for which the machine was suspended. A step of the wall clock can only lengthen it.
func GetAge(start time.Time) time.Duration {
	now := time.Now()
	return max(now.Sub(start), now.Round(0).Sub(start))
}
