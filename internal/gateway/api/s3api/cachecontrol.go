package s3api

import (
	"net/http"
	"slices"
	"strings"
)

// Header values that all responses share. They are never modified.
var (
	noCacheValue        = []string{"no-cache"}
	noStoreValue        = []string{"no-store"}
	privateNoCacheValue = []string{"private, no-cache"}
	wildcardValue       = []string{"*"}
	zeroValue           = []string{"0"}
)

// restrictCaching keeps an object's response out of shared caches unless the request is anonymous. header has the
// object's own Cache-Control, if any.
func restrictCaching(header http.Header, requestSignature *signature) {
	stored := header["Cache-Control"]
	switch {
	case requestSignature == nil && stored == nil:
		// Caches would otherwise derive a lifetime from Last-Modified, and serve an overwritten or deleted object.
		header["Cache-Control"] = noCacheValue
	case requestSignature == nil:
	case !requestSignature.isPresigned:
		// An SDK reads Cache-Control as the object's metadata, and writes it to copies, so it must stay as stored.
		// "Vary: *" matches no later request (RFC 9111, section 4.1). The other two headers take precedence over
		// Cache-Control in a CDN (RFC 9213) and in nginx, which can be configured to ignore Vary.
		header["Vary"], header["Cdn-Cache-Control"], header["X-Accel-Expires"] = wildcardValue, noStoreValue, zeroValue
	case stored == nil:
		header["Cache-Control"] = privateNoCacheValue
	default:
		header.Set("Cache-Control", makeCacheControlPrivate(stored[0]))
	}
}

// makeCacheControlPrivate keeps only the directives of value that are meant for a browser's own cache.
func makeCacheControlPrivate(value string) string {
	directives := []string{"private"}
	for directive := range strings.SplitSeq(strings.ToLower(value), ",") {
		directive = strings.TrimSpace(directive)
		if directive == "no-store" {
			return directive
		}
		seconds, isMaxAge := strings.CutPrefix(directive, "max-age=")
		if (isMaxAge && seconds != "" && strings.Trim(seconds, "0123456789") == "") ||
			slices.Contains([]string{"no-cache", "no-transform", "must-revalidate", "immutable"}, directive) {
			directives = append(directives, directive)
		}
	}
	if len(directives) == 1 {
		return privateNoCacheValue[0]
	}
	return strings.Join(directives, ", ")
}
