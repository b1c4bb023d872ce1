package wire

// PeerProtocolVersion is HelloRequest.ProtocolVersion of this release.
const PeerProtocolVersion = 4

// IsOutdated reports whether the peer runs one of the first two releases. Those obey a removal order at any delay, and
// cannot fence an empty slot.
func (r *HelloRequest) IsOutdated() bool {
	return r.ProtocolVersion == 0 && r.ComputerDigest == 0 && r.ComputerBootDigest == 0
}
