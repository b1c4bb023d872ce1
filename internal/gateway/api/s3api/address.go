package s3api

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/publicsuffix"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// NormalizeHost returns a host name in lower case, without a port and a final dot.
func NormalizeHost(host string) string {
	return strings.TrimSuffix(strings.ToLower((&url.URL{Host: host}).Hostname()), ".")
}

// ParseDomain returns an element of Config.Domains.
func ParseDomain(text string) (string, error) {
	domain := NormalizeHost(strings.TrimSpace(text))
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

// splitAddress returns the bucket and key of a path-style or a virtual-hosted request. unknownHost is set if the style is a guess.
func (h *Handler) splitAddress(request *http.Request) (name names.Name, unknownHost string) {
	host, path := NormalizeHost(request.Host), strings.TrimPrefix(request.URL.Path, "/")
	name.Bucket, name.Key, _ = strings.Cut(path, "/")
	if _, err := netip.ParseAddr(host); err == nil || slices.Contains(h.OwnHosts, host) {
		return name, ""
	}
	switch bucket, isKnown := findHostBucket(host, h.Domains); {
	case !isKnown:
		return name, host
	case bucket != "":
		return names.Name{Bucket: bucket, Key: path}, ""
	}
	return name, ""
}

// checkUnknownHost refuses a request whose host can be BUCKET.DOMAIN. Nothing else in a request tells the two styles apart.
// It follows the check of the signature.
//
// A name directly under a registered domain, such as files.example.org, is the usual host of a path-style endpoint. It is
// refused only if it starts with a bucket that the client can use, while the path does not.
func (h *Handler) checkUnknownHost(e *exchange, host, pathBucket string) error {
	for index := range len(host) {
		if host[index] != '.' || names.ValidateBucket(host[:index]) != nil {
			continue
		}
		bucket, domain := host[:index], host[index+1:]
		isAmbiguous := domain == "localhost" || isSubdomain(domain)
		if !isAmbiguous && bucket != pathBucket {
			var err error
			if isAmbiguous, err = h.isBucketUsable(e, bucket); err != nil {
				return err
			}
		}
		if isAmbiguous {
			return newError(codeInvalidRequest, "the host %.300q may address bucket %q; start the gateway with --s3-domain %.300s to serve that, "+
				"or with --s3-domain %.300[1]s if the bucket is in the path", host, bucket, domain)
		}
	}
	return nil
}

// isSubdomain reports whether host has more labels than its registered domain.
func isSubdomain(host string) bool {
	registered, err := publicsuffix.EffectiveTLDPlusOne(host)
	return err == nil && registered != host
}

// isBucketUsable reveals no bucket that the client could not find otherwise.
func (h *Handler) isBucketUsable(e *exchange, bucket string) (bool, error) {
	switch {
	case e.signature == nil && !h.PublicRead:
		publicBucket, err := h.Names.FindPublicBucket(e.ctx, bucket)
		return publicBucket != nil, err
	case e.signature != nil && !e.signature.credential.Allows(auth.ActionDiscover, auth.SomeKey(bucket)):
		return false, nil
	}
	return h.Names.HasRecentBucket(e.ctx, bucket)
}
