package reference

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/hostgroup"
)

// certificate is the gateways' self-signed HTTPS certificate.
type certificate struct {
	// path is a PEM file with the certificate and its key.
	path         string
	clientConfig *tls.Config
}

// shareCertificate stores the first host's certificate on every host.
func (h *host) shareCertificate(ctx context.Context) (*certificate, error) {
	generated, err := generateCertificate(h.options)
	if err != nil {
		return nil, err
	}
	encoded, err := hostgroup.Scatter(ctx, h.group, func(int) []byte { return generated })
	if err != nil {
		return nil, err
	}
	c := &certificate{path: filepath.Join(h.directory, "https.pem"), clientConfig: &tls.Config{RootCAs: x509.NewCertPool()}}
	if !c.clientConfig.RootCAs.AppendCertsFromPEM(encoded) {
		return nil, errors.New("the first host sent no valid HTTPS certificate")
	}
	return c, os.WriteFile(c.path, encoded, 0o600)
}

func generateCertificate(options *Options) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{NotBefore: time.Now().Add(-day), NotAfter: time.Now().Add(30 * day)}
	for index := range options.GatewayCount {
		name, _, _ := net.SplitHostPort(options.getGatewayAddress(index, httpPort)) // Options builds valid addresses.
		if address := net.ParseIP(name); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	certificateBytes, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	keyBytes, err := x509.MarshalPKCS8PrivateKey(key)
	encoded := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateBytes})
	return append(encoded, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes})...), err
}
