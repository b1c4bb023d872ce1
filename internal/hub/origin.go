package hub

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// addOrigin sets the fields of spec that the gateway derives from a peer's credentials and connection.
func (p *peerHandler) addOrigin(spec *wire.PeerSpec, hello *wire.HelloRequest, conn *link.Conn) error {
	spec.InvitationTag = uint32(p.principal.InvitationID)
	// Host names and machine IDs of cloned systems repeat, so they identify a computer only within one invitation and network.
	if hello.ComputerDigest != 0 {
		digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %s", hello.ComputerDigest, p.principal.InvitationID, formatPrefix(conn.RemoteAddr())))
		spec.ComputerId = max(binary.BigEndian.Uint64(digest[:]), 1)
	}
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
