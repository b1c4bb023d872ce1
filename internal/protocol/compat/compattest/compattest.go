// Package compattest lets tests stand in for servers of protocol version 1.
package compattest

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// NewOutdatedTLS returns a configuration for dialing and listening with that version's certificate. It verifies no remote side.
func NewOutdatedTLS(t testing.TB, key crypt.Key) *tls.Config {
	seed := key.Derive("certificate authority v1", nil)
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	testutil.RequireNoError(t, err)
	template := &x509.Certificate{Subject: pkix.Name{OrganizationalUnit: []string{"holdfast server v1"}}, NotAfter: time.Now().Add(24 * time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, &x509.Certificate{}, publicKey, ed25519.NewKeyFromSeed(seed[:]))
	testutil.RequireNoError(t, err)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}, InsecureSkipVerify: true}
}
