package httpheader

import (
	"net/http"
	"slices"
)

var proxyHeaders = []string{"Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}

// IsProxied reports whether a request has one of the headers that proxies add.
func IsProxied(header http.Header) bool {
	return slices.ContainsFunc(proxyHeaders, func(name string) bool { return header[name] != nil })
}
