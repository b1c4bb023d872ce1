package hub

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// benchmarkPrefix is reserved for test networks by RFC 2544.
var benchmarkPrefix = netip.MustParsePrefix("198.18.0.0/15")

// computeComputerID returns 0 for a peer without computerDigest. Host names and machine IDs of cloned systems repeat, so they
// identify a computer only within one network. At a trial's loopback and test addresses, each invitation stands for a computer.
func computeComputerID(computerDigest, invitationID uint64, address net.Addr, isTrial bool) uint64 {
	if computerDigest == 0 {
		return 0
	}
	if !isTrial || !isTrialAddress(address) {
		invitationID = 0
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %s", computerDigest, invitationID, formatPrefix(address)))
	return max(binary.BigEndian.Uint64(digest[:]), 1)
}

// computeComputerBootID returns a value that is equal for all peers of one running kernel, at any address and in any container. It
// is 0 if bootDigest is, and at a trial's loopback and test addresses. Another volunteer cannot guess bootDigest.
func computeComputerBootID(bootDigest uint64, address net.Addr, isTrial bool) uint64 {
	if bootDigest == 0 || isTrial && isTrialAddress(address) {
		return 0
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%d", bootDigest))
	return max(binary.BigEndian.Uint64(digest[:]), 1)
}

// isTrialAddress reports whether address is on loopback, in benchmarkPrefix, or not an IP address.
func isTrialAddress(address net.Addr) bool {
	addressAndPort, err := netip.ParseAddrPort(address.String())
	ip := addressAndPort.Addr().Unmap()
	return err != nil || ip.IsLoopback() || benchmarkPrefix.Contains(ip)
}

// addOrigin sets the fields of spec that the gateway derives from a peer's credentials and connection.
func (p *peerHandler) addOrigin(spec *wire.PeerSpec, hello *wire.HelloRequest, conn *link.Conn, isTrial bool) error {
	spec.IsOutdated = hello.IsOutdated()
	spec.InvitationTag = uint32(p.principal.InvitationID)
	spec.ComputerId = computeComputerID(hello.ComputerDigest, p.principal.InvitationID, conn.RemoteAddr(), isTrial)
	spec.ComputerBootId = computeComputerBootID(hello.ComputerBootDigest, conn.RemoteAddr(), isTrial)
	if len(hello.FormerCertificate) == 0 {
		return nil
	}
	former, err := p.hub.config.Authority.VerifyPeerCertificate(hello.FormerCertificate, getPublicKey(conn))
	if err != nil {
		return link.Errorf(link.CodeInvalid, "former_certificate is refused: %v", err)
	}
	if former.PeerID != p.principal.PeerID {
		spec.FormerPeerId, spec.FormerInvitationTag = former.PeerID, uint32(former.InvitationID)
	}
	return nil
}
