package identity

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"strconv"
	"time"
)

// ErrForeignCertificate is wrapped by the error for a certificate that the cluster's authority did not sign.
var ErrForeignCertificate = errors.New("certificate belongs to another cluster")

// ProtocolVersion numbers the protocol between this program's servers and operator commands. It is the serial number in the
// subject of their certificates.
const ProtocolVersion = 2

// serverDialName is the TLS server name that a server or an operator sends. A peer sends none, and waits in a gateway's queue.
const serverDialName = "server.holdfast.invalid"

// GetProtocolVersion returns the ProtocolVersion of a remote side that has RoleServer. Version 1 wrote no number.
func GetProtocolVersion(state tls.ConnectionState) int {
	version, err := strconv.Atoi(state.PeerCertificates[0].Subject.SerialNumber)
	if err != nil {
		return 1
	}
	return version
}

type serverCertificate struct {
	certificate       *tls.Certificate
	issuedAt, renewAt time.Time
}

func newBaseConfig() *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		CurvePreferences: []tls.CurveID{tls.X25519},
		// Every connection proves its key, and no server keeps ticket keys.
		SessionTicketsDisabled: true,
	}
}

// NewServerTLS returns the configuration of a listener. The handshake proves only that a client holds the key of
// the certificate that it presents, if any. The server must call Identify before it serves the client.
func (a *Authority) NewServerTLS() *tls.Config {
	config := newBaseConfig()
	config.ClientAuth = tls.RequestClientCert
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return a.getServerCertificate() }
	return config
}

// NewClientTLS returns the configuration with which a server or an operator dials a server.
func (a *Authority) NewClientTLS() *tls.Config {
	config := newDialConfig(a.Identify)
	config.ServerName = serverDialName
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return a.getServerCertificate() }
	return config
}

// NewPeerTLS returns the configuration with which a peer dials a gateway; certificate is DER, or nil to enrol.
// It accepts only a server certificate that caPublicKey signed, and ignores dates: a volunteer's clock may be wrong.
func NewPeerTLS(caPublicKey ed25519.PublicKey, privateKey ed25519.PrivateKey, certificate []byte) *tls.Config {
	config := newDialConfig(func(state tls.ConnectionState) (Principal, error) {
		if len(state.PeerCertificates) == 0 {
			return Principal{}, nil
		}
		return verifyCertificate(state.PeerCertificates[0], caPublicKey)
	})
	if len(certificate) > 0 {
		own := &tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: privateKey}
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return own, nil }
	}
	return config
}

func newDialConfig(identify func(tls.ConnectionState) (Principal, error)) *tls.Config {
	config := newBaseConfig()
	config.InsecureSkipVerify = true // VerifyConnection replaces the checks of host name and system roots.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		principal, err := identify(state)
		if err == nil && principal.Role != RoleServer {
			return fmt.Errorf("remote certificate has role %v; expected server", principal.Role)
		}
		return err
	}
	return config
}

// Identify returns the identity of a connection's remote side. It verifies a signature, so call it once per connection.
//
// An expired peer certificate is accepted with NeedsRenewal, because a peer that returns after any absence may hold
// the last copy of a file. An expired server certificate is refused.
func (a *Authority) Identify(state tls.ConnectionState) (Principal, error) {
	if len(state.PeerCertificates) == 0 {
		return Principal{Role: RoleAnonymous}, nil
	}
	certificate, now := state.PeerCertificates[0], a.now()
	principal, err := verifyCertificate(certificate, a.publicKey)
	if err != nil {
		return Principal{}, err
	}
	if principal.Role == RolePeer {
		principal.NeedsRenewal = now.After(certificate.NotBefore.Add(peerCertificateLifetime / renewalDivisor))
	} else if now.After(certificate.NotAfter) {
		return Principal{}, fmt.Errorf("server certificate expired at %s; check the clocks of both machines",
			certificate.NotAfter.Format(time.RFC3339))
	}
	return principal, nil
}

// getServerCertificate returns this process's certificate, whose key exists only in memory.
func (a *Authority) getServerCertificate() (*tls.Certificate, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := a.now().Round(0) // Expiry follows the wall clock, so renewal must too.
	if now.Before(a.server.issuedAt) || !now.Before(a.server.renewAt) {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		if err != nil {
			return nil, fmt.Errorf("generate server key: %w", err)
		}
		subject := pkix.Name{OrganizationalUnit: []string{serverUnit}, SerialNumber: strconv.Itoa(ProtocolVersion)}
		encoded, err := a.issueCertificate(subject, publicKey, serverCertificateLifetime)
		if err != nil {
			return nil, err
		}
		a.server = serverCertificate{
			certificate: &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey},
			issuedAt:    now,
			renewAt:     now.Add(serverCertificateLifetime / renewalDivisor),
		}
	}
	return a.server.certificate, nil
}
