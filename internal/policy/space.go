package policy

// RepairReserveDivisor equals wire.RepairReserveDivisor, which this package cannot import. Uploads leave one part in this
// many of each peer's space to repair. Routine repairs leave half of that to the files at risk.
const RepairReserveDivisor = 10

// The shares of a peer's repair reserve that a new copy must leave free.
const (
	uploadReserveShare  = 1
	routineReserveShare = 0.5
)

// peerSpace is what a peer has reported about its disk. The zero value is a peer without a report, which has room.
type peerSpace struct {
	isReported              bool
	freeBytes, reserveBytes int64
}

func (s peerSpace) hasRoom(bytes int64, reserveShare float64) bool {
	return !s.isReported || bytes <= s.freeBytes-int64(reserveShare*float64(s.reserveBytes))
}

// SetSpace records the bytes that a peer stores for all shards, and those that it can still take.
func (p *Population) SetSpace(index PeerIndex, usedBytes, freeBytes int64) {
	space := peerSpace{isReported: true, freeBytes: freeBytes, reserveBytes: (usedBytes + freeBytes) / RepairReserveDivisor}
	if space.hasRoom(1, uploadReserveShare) != p.HasUploadRoom(index, 1) {
		p.removeFromTotals(index)
		defer p.addToTotals(index)
	}
	p.peers[index].space = space
}

// HasUploadRoom reports whether a peer can take bytes of new content beside its repair reserve.
func (p *Population) HasUploadRoom(index PeerIndex, bytes int64) bool {
	return p.peers[index].space.hasRoom(bytes, uploadReserveShare)
}
