package shardleader

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// nameLeaseDuration is short because an overwrite waits for it after a failover, or for a gateway that has failed.
	// A gateway keeps its lease while a round trip takes less than nameRenewInterval.
	nameLeaseDuration = 600 * time.Millisecond
	nameRenewInterval = nameLeaseDuration / 4
	// maxListedNames is the number of revoked names that the leader keeps. A gateway that is further behind drops all.
	maxListedNames = 1024
)

// nameLeases lets gateways cache existing objects. An object is replaced or deleted only after every gateway has
// dropped it or lost its lease, so no read can see the old object after any has seen the new one.
type nameLeases struct {
	*leaseTable
	termID   uint64
	versions nameVersions

	namesMutex sync.Mutex
	// changeCounts has the number of unfinished changes of each object's key.
	changeCounts    map[string]int
	revocationCount uint64
	// revokedNames ends with revocation number revocationCount.
	revokedNames []*wire.RevokedName
}

func newNameLeases(termID uint64) *nameLeases {
	return &nameLeases{
		leaseTable: newLeaseTable(nameLeaseDuration), termID: termID, changeCounts: map[string]int{},
		versions: nameVersions{histories: map[string]*versionHistory{}},
	}
}

// getCursor returns nil if one of keys is being changed. Otherwise, a value that is read after this call is revoked at
// a later cursor before it changes.
func (n *nameLeases) getCursor(keys [][]byte) *wire.NameCursor {
	n.namesMutex.Lock()
	defer n.namesMutex.Unlock()
	if slices.ContainsFunc(keys, func(key []byte) bool { return n.changeCounts[string(key)] > 0 }) {
		return nil
	}
	return &wire.NameCursor{TermId: n.termID, RevocationCount: n.revocationCount}
}

// beginChange stops key from being cached until finish is called, and reports whether it has another change.
func (n *nameLeases) beginChange(key string) (isConcurrent bool, finish func()) {
	n.namesMutex.Lock()
	defer n.namesMutex.Unlock()
	n.changeCounts[key]++
	return n.changeCounts[key] > 1, func() {
		n.namesMutex.Lock()
		defer n.namesMutex.Unlock()
		if n.changeCounts[key]--; n.changeCounts[key] == 0 {
			delete(n.changeCounts, key)
		}
	}
}

// revokeName returns once no gateway can use what it cached, or is about to cache, for name.
func (n *nameLeases) revokeName(ctx context.Context, name *wire.RevokedName) error {
	n.namesMutex.Lock()
	n.revokedNames = append(n.revokedNames[max(len(n.revokedNames)+1-maxListedNames, 0):], name)
	n.revocationCount++
	count := n.revocationCount
	n.namesMutex.Unlock()
	return n.waitForGateways(ctx, count)
}

func (n *nameLeases) listRevocations(after *wire.NameCursor) *wire.WatchNamesResponse {
	n.namesMutex.Lock()
	defer n.namesMutex.Unlock()
	response := &wire.WatchNamesResponse{Cursor: &wire.NameCursor{TermId: n.termID, RevocationCount: n.revocationCount}}
	missingCount := n.revocationCount - after.GetRevocationCount()
	if response.DropAll = after.GetTermId() != n.termID || missingCount > uint64(len(n.revokedNames)); !response.DropAll {
		response.Names = n.revokedNames[len(n.revokedNames)-int(missingCount):]
	}
	return response
}

// WatchNames passes revoked names to a gateway and renews its lease.
func (n *nameService) WatchNames(ctx context.Context, request *wire.WatchNamesRequest) (*wire.WatchNamesResponse, error) {
	if cursor := request.Cursor; cursor.GetTermId() == n.names.termID {
		revoked := n.names.confirm(request.GatewayId, cursor.RevocationCount)
		if !request.Immediate && cursor.RevocationCount == n.names.getCursor(nil).RevocationCount {
			waitForRevocation(ctx, revoked, nameRenewInterval)
		}
	}
	if err := n.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	// The replica may lead again in a later term, whose changes do not wait for this table's leases.
	if n.term.waitForTerm().Err() != nil {
		return nil, newTermEndedError()
	}
	// The lease is recorded before the names are listed, so each revocation is in this response or waits for this lease.
	n.names.renew(request.GatewayId)
	response := n.names.listRevocations(request.Cursor)
	response.LeaseMs = nameLeaseDuration.Milliseconds()
	return response, nil
}

func newTermEndedError() error { return link.Errorf(link.CodeNotLeader, "the leader's term has ended") }
