package s3api

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// normalizeHost returns a host name in lower case, without a port and a final dot.
func normalizeHost(host string) string {
	return strings.TrimSuffix(strings.ToLower((&url.URL{Host: host}).Hostname()), ".")
}

// ParseDomain returns an element of Config.Domains.
func ParseDomain(text string) (string, error) {
	domain := normalizeHost(strings.TrimSpace(text))
	for label := range strings.SplitSeq(domain, ".") {
		if label == "" || strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-_") != "" {
			return "", fmt.Errorf("domain is %q; expected a host name such as s3.example.org", text)
		}
	}
	return domain, nil
}

// findHostBucket returns what precedes the longest of domains in host, which is empty for a domain itself. isKnown is
// false if host is under none of them.
func findHostBucket(host string, domains []string) (bucket string, isKnown bool) {
	for rest, hasMore := host, true; hasMore; _, rest, hasMore = strings.Cut(rest, ".") {
		if slices.Contains(domains, rest) {
			return strings.TrimSuffix(host[:len(host)-len(rest)], "."), true
		}
	}
	return "", false
}

// parseHost returns the bucket of a virtual-hosted request, or "" for a path-style one. Nothing but the host tells the two
// styles apart, so it refuses a host that is under none of domains and can be BUCKET.DOMAIN.
func parseHost(hostPort string, domains []string) (bucket string, err error) {
	host := normalizeHost(hostPort)
	if _, err := netip.ParseAddr(host); err == nil {
		return "", nil
	}
	if bucket, isKnown := findHostBucket(host, domains); isKnown {
		return bucket, nil
	}
	for index := range len(host) {
		if host[index] == '.' && names.ValidateBucket(host[:index]) == nil {
			return "", newError(codeInvalidRequest, "the host %.300q may include a bucket; start the gateway with --s3-domain %.300[1]s "+
				"if the bucket is in the path, or with --s3-domain %.300s if the bucket is %q", host, host[index+1:], host[:index])
		}
	}
	return "", nil
}

// CheckPathStyleHost returns an error unless a Handler with domains takes the bucket of a request to host from its path.
func CheckPathStyleHost(host string, domains []string) error {
	if bucket, err := parseHost(host, domains); err != nil || bucket != "" {
		return fmt.Errorf("the host %.300q is no S3 endpoint; start the gateway with --s3-domain %.300[1]s", normalizeHost(host))
	}
	return nil
}

// splitAddress returns the bucket and key of a request. With an error, it returns those of a path-style request.
func (h *Handler) splitAddress(request *http.Request) (name names.Name, err error) {
	path := strings.TrimPrefix(request.URL.Path, "/")
	if name.Bucket, err = parseHost(request.Host, h.Domains); name.Bucket != "" {
		name.Key = path
	} else {
		name.Bucket, name.Key, _ = strings.Cut(path, "/")
	}
	return name, err
}
