package wire

import "cmp"

// GetKnownUplink returns the lower of the declared rate, which includes a monthly cap, and the measured one. It is 0 if
// the peer has neither.
func (s *PeerSpec) GetKnownUplink() int64 {
	declared, measured := s.GetUplinkBytesPerSecond(), s.GetMeasuredUplinkBytesPerSecond()
	return min(cmp.Or(declared, measured), cmp.Or(measured, declared))
}

// UplinkSum adds the results of GetKnownUplink. The zero value is an empty sum.
type UplinkSum struct{ knownTotal, knownCount, peerCount float64 }

// AddPeer adds one peer's rate.
func (u *UplinkSum) AddPeer(bytesPerSecond int64) {
	if u.peerCount++; bytesPerSecond > 0 {
		u.knownTotal, u.knownCount = u.knownTotal+float64(bytesPerSecond), u.knownCount+1
	}
}

// RemovePeer undoes AddPeer.
func (u *UplinkSum) RemovePeer(bytesPerSecond int64) {
	if u.peerCount--; bytesPerSecond > 0 {
		u.knownTotal, u.knownCount = u.knownTotal-float64(bytesPerSecond), u.knownCount-1
	}
}

// GetTotal counts a peer of unknown rate at the mean of the others.
func (u *UplinkSum) GetTotal() float64 { return u.knownTotal * u.peerCount / max(1, u.knownCount) }
