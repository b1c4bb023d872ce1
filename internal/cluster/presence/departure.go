package presence

import "time"

// departureConfirmationTime is how long a gateway must stay settled after it has reported a departure. One that is
// stopping also closes its peers' links.
const departureConfirmationTime = 2 * time.Second

// departure is a settled gateway's report that a peer's last link has ended.
type departure struct {
	gateway *gateway
	time    time.Time
}

// hasDeparted reports whether a gateway saw the peer leave, and none has listed it since.
func (v *View) hasDeparted(peerID uint64) bool {
	_, isFound := v.departures.Load(peerID)
	return isFound
}

// forgetUnconfirmedDepartures is called when g changes from settled to next.
func (v *View) forgetUnconfirmedDepartures(g *gateway, next observation) {
	window := departureConfirmationTime
	if next == observationUnsettled {
		// The gateway suspects its network. Each link failed at its next heartbeat, and the suspicion followed the last.
		window = max(window, 2*time.Duration(v.heartbeatInterval.Load()))
	}
	for peerID, value := range v.departures.Range {
		if report := value.(departure); report.gateway == g && time.Since(report.time) < window {
			v.departures.Delete(peerID)
		}
	}
}
