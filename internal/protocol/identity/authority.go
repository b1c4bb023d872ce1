// Package identity derives certificates, invitations and client credentials from the cluster key.
//
// Every server can issue and verify all three without a coordinator. Revocation is the directory's job: this package
// establishes only who the remote side is. ../README.md specifies the formats. An Authority is safe for
// concurrent use.
package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const (
	peerCertificateLifetime   = 365 * 24 * time.Hour
	serverCertificateLifetime = 30 * 24 * time.Hour
	// A certificate is renewed after 1/renewalDivisor of its lifetime.
	renewalDivisor = 3

	// A certificate's role, with the version of its subject's layout, is its organizational unit.
	peerUnit   = "holdfast peer v1"
	serverUnit = "holdfast server v1"
)

// Role says what the remote side of a connection may do.
type Role uint8

// The roles.
const (
	RoleAnonymous Role = iota // Presented no certificate; may only enrol.
	RolePeer                  // A volunteer's computer.
	RoleServer                // Holds the cluster key: a gateway, a coordinator or an operator.
)

// String returns the role's name.
func (r Role) String() string {
	switch r {
	case RolePeer:
		return "peer"
	case RoleServer:
		return "server"
	default:
		return "anonymous"
	}
}

// Principal is an authenticated identity. The fields other than Role are set only for RolePeer.
type Principal struct {
	Role                 Role
	PeerID, InvitationID uint64
	// NeedsRenewal is true after a third of the certificate's lifetime, and also after its expiry.
	NeedsRenewal bool
}

// Authority is the cluster's certificate authority.
type Authority struct {
	key        crypt.Key
	privateKey ed25519.PrivateKey
	publicKey  ed25519.PublicKey
	now        func() time.Time

	mutex  sync.Mutex
	server serverCertificate
}

// NewAuthority returns the authority that the cluster key determines.
func NewAuthority(key crypt.Key) *Authority {
	seed := key.Derive("certificate authority v1", nil)
	privateKey := ed25519.NewKeyFromSeed(seed[:])
	return &Authority{key: key, privateKey: privateKey, publicKey: privateKey.Public().(ed25519.PublicKey), now: time.Now}
}

// GetPublicKey returns the key that peers pin.
func (a *Authority) GetPublicKey() ed25519.PublicKey { return a.publicKey }

// DerivePeerID returns a peer's ID, which is never 0. It depends on peerName alone when that is not empty, so that
// a peer with a personal invitation keeps its ID when it loses its key; otherwise it depends on publicKey.
func (a *Authority) DerivePeerID(peerName string, publicKey []byte) uint64 {
	purpose, context := "peer id by key v1", publicKey
	if peerName != "" {
		purpose, context = "peer id by name v1", []byte(peerName)
	}
	digest := a.key.Derive(purpose, context)
	return max(binary.BigEndian.Uint64(digest[:]), 1)
}

// IssuePeerCertificate returns a DER certificate for a raw Ed25519 public key.
func (a *Authority) IssuePeerCertificate(peerID, invitationID uint64, publicKey []byte) ([]byte, error) {
	if len(publicKey) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("public key has %d bytes; expected %d", len(publicKey), ed25519.PublicKeySize)
	}
	if peerID == 0 {
		return nil, errors.New("peer ID is 0; expected a derived ID")
	}
	return a.issueCertificate(pkix.Name{
		OrganizationalUnit: []string{peerUnit},
		CommonName:         fmt.Sprintf("%016x", peerID),
		SerialNumber:       fmt.Sprintf("%016x", invitationID),
	}, publicKey, peerCertificateLifetime)
}

func (a *Authority) issueCertificate(subject pkix.Name, publicKey ed25519.PublicKey, lifetime time.Duration) ([]byte, error) {
	now := a.now()
	template := &x509.Certificate{
		Subject:   subject,
		NotBefore: now,
		NotAfter:  now.Add(lifetime),
		KeyUsage:  x509.KeyUsageDigitalSignature,
	}
	issuer := &x509.Certificate{Subject: pkix.Name{CommonName: "holdfast"}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer, publicKey, a.privateKey)
	if err != nil {
		return nil, fmt.Errorf("issue certificate for %v: %w", subject, err)
	}
	return certificate, nil
}

// ParsePeerCertificate returns the identity in a peer's own DER certificate. It checks no signature and no date.
func ParsePeerCertificate(certificate []byte) (Principal, error) {
	parsed, err := x509.ParseCertificate(certificate)
	if err != nil {
		return Principal{}, fmt.Errorf("parse peer certificate: %w", err)
	}
	principal, err := parseSubject(parsed.Subject)
	if err == nil && principal.Role != RolePeer {
		return Principal{}, fmt.Errorf("certificate has role %v; expected peer", principal.Role)
	}
	return principal, err
}

// VerifyPeerCertificate returns the identity in a DER certificate that this authority issued for publicKey. It checks no date.
func (a *Authority) VerifyPeerCertificate(certificate, publicKey []byte) (Principal, error) {
	parsed, err := x509.ParseCertificate(certificate)
	if err != nil {
		return Principal{}, fmt.Errorf("parse peer certificate: %w", err)
	}
	if !ed25519.PublicKey(publicKey).Equal(parsed.PublicKey) {
		return Principal{}, fmt.Errorf("certificate is not for public key %x", publicKey)
	}
	return verifyCertificate(parsed, a.publicKey)
}

// verifyCertificate checks the signature and returns the subject's identity. It checks no date.
func verifyCertificate(certificate *x509.Certificate, caPublicKey ed25519.PublicKey) (Principal, error) {
	if len(caPublicKey) != ed25519.PublicKeySize {
		return Principal{}, fmt.Errorf("CA public key has %d bytes; expected %d", len(caPublicKey), ed25519.PublicKeySize)
	}
	if !ed25519.Verify(caPublicKey, certificate.RawTBSCertificate, certificate.Signature) {
		return Principal{}, ErrForeignCertificate
	}
	return parseSubject(certificate.Subject)
}

func parseSubject(subject pkix.Name) (Principal, error) {
	if units := subject.OrganizationalUnit; len(units) == 1 {
		peerID, peerErr := strconv.ParseUint(subject.CommonName, 16, 64)
		invitationID, invitationErr := strconv.ParseUint(subject.SerialNumber, 16, 64)
		switch {
		case units[0] == serverUnit:
			return Principal{Role: RoleServer}, nil
		case units[0] == peerUnit && peerErr == nil && invitationErr == nil:
			return Principal{Role: RolePeer, PeerID: peerID, InvitationID: invitationID}, nil
		}
	}
	return Principal{}, fmt.Errorf("certificate subject %q has no known role", subject)
}
