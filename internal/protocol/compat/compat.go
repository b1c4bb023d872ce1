// Package compat separates this program from outdated servers and operator commands: those whose certificate has a protocol
// version below minProtocolVersion. It decides for each connection, in both directions, so no other code checks a version.
//
// Outdated and current gateways still share their routes to peers, so that both serve reads by hash during an upgrade.
package compat

import (
	"crypto/tls"
	"errors"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// minProtocolVersion is the lowest identity.ProtocolVersion that works with this program. A release that permits a rolling
// upgrade leaves it unchanged.
const minProtocolVersion = 2

var (
	// inspectionMethods read what a server runs and has stored. An outdated one answers them correctly or not at all.
	inspectionMethods = []uint16{wire.GetProgramVersion.ID, wire.GetGatewayIdentity.ID, wire.GetStoredDirectory.ID, wire.GetConfirmedDirectory.ID}
	// routingMethods maintain the routes between gateways.
	routingMethods = []uint16{wire.Probe.ID, wire.GetLoad.ID, wire.WatchPresence.ID, wire.ClaimIdentity.ID}
	// peerReadMethods change no disk of a peer.
	peerReadMethods = []uint16{wire.Probe.ID, wire.Ping.ID, wire.Locate.ID, wire.Read.ID, wire.DialGateway.ID}
)

// ErrOutdated is wrapped by the error of a call that a pool of this package did not send.
var ErrOutdated = errors.New("it runs an earlier release; upgrade it")

// IsOutdated reports whether the remote side, which has identity.RoleServer, is outdated.
func IsOutdated(state tls.ConnectionState) bool {
	return identity.GetProtocolVersion(state) < minProtocolVersion
}

// NewRefusal returns the answer of the server at address to an outdated caller.
func NewRefusal(code link.Code, address string) error {
	return link.Errorf(code, "the server %s runs a later release of holdfast, and refuses this one; upgrade this program", address)
}

// IsPeerRead reports whether request, to a gateway, only maintains a route or reads from a peer.
func IsPeerRead(request link.Request) bool {
	if request.Target != 0 {
		return slices.Contains(peerReadMethods, request.Method)
	}
	return slices.Contains(routingMethods, request.Method)
}

// NewPool returns a pool for which an outdated server is unreachable, except by inspectionMethods and extraMethods.
func NewPool(authority *identity.Authority, extraMethods ...uint16) *link.Pool {
	return newPool(authority, func(request link.Request) bool {
		return request.Target == 0 && slices.Contains(extraMethods, request.Method)
	})
}

// NewGatewayPool is NewPool that also reaches the peers of outdated gateways, which relay a call without reading it.
func NewGatewayPool(authority *identity.Authority) *link.Pool {
	return newPool(authority, func(request link.Request) bool { return request.Target != 0 || IsPeerRead(request) })
}

func newPool(authority *identity.Authority, isAllowed func(link.Request) bool) *link.Pool {
	pool := link.NewPool(authority.NewClientTLS())
	pool.RestrictCalls = func(state tls.ConnectionState) func(link.Request) error {
		if !IsOutdated(state) {
			return nil
		}
		return func(request link.Request) error {
			if isAllowed(request) || request.Target == 0 && slices.Contains(inspectionMethods, request.Method) {
				return nil
			}
			return ErrOutdated
		}
	}
	return pool
}
