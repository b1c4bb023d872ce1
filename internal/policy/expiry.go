package policy

import "time"

// MaxExpiryDelay bounds SetExpiryDelay, so that a gateway which is lost for good cannot keep slots taken for good.
const MaxExpiryDelay = 7 * day

// SetExpiryDelay postpones every expiry by the time for which absent peers may have been online without being observed.
// Such a peer stays departed, so its copies keep their slots.
func (p *Population) SetExpiryDelay(delay time.Duration) { p.expiryDelay = min(delay, MaxExpiryDelay) }

// GetExpiryDelay returns the delay that SetExpiryDelay applied.
func (p *Population) GetExpiryDelay() time.Duration { return p.expiryDelay }
