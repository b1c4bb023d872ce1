package gatewayd

import (
	"crypto/tls"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/s3api"
)

// listOwnHosts returns s3api.Config.OwnHosts: the advertised host, and the certificate's names that are under no S3 domain.
func listOwnHosts(config Config, tlsConfig *tls.Config) []string {
	hosts := []string{s3api.NormalizeHost(config.AdvertiseAddress)}
	if tlsConfig == nil {
		return hosts
	}
	certificate, _ := tlsConfig.GetCertificate(nil) // A certificateLoader always has one.
	for _, name := range certificate.Leaf.DNSNames {
		host := s3api.NormalizeHost(name)
		if !slices.ContainsFunc(config.S3Domains, func(domain string) bool { return strings.HasSuffix(host, "."+domain) }) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}
