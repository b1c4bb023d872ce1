package logstore

import (
	"cmp"
	"net"
	"slices"
	"strings"
)

// SharesHost reports whether address has the same advertised host as any of others.
func SharesHost(address string, others ...string) bool {
	getHost := func(address string) string {
		host, _, _ := net.SplitHostPort(address)
		return cmp.Or(host, address)
	}
	return slices.ContainsFunc(others, func(other string) bool { return strings.EqualFold(getHost(address), getHost(other)) })
}
