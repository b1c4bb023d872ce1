package reference

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"path/filepath"

	"github.com/selwyn-commons/holdfast/internal/lab/hostgroup"
	"github.com/selwyn-commons/holdfast/internal/lab/selfsigned"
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
	hosts := make([]string, options.GatewayCount)
	for index := range hosts {
		hosts[index], _, _ = net.SplitHostPort(options.getGatewayAddress(index, httpPort)) // Options builds valid addresses.
	}
	return selfsigned.GeneratePEM(hosts...)
}
