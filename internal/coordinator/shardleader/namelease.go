package shardleader

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/lease"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// readerRetention is how long a gateway that renews nothing can still catch up. It must exceed lease.Names.GetMaxWait.
const readerRetention = 10 * time.Minute

// nameLeases lets gateways cache existing objects. An object is replaced or deleted only after every gateway that may have cached it
// has dropped it or lost its lease, so no read can see the old object after any has seen the new one. It is the lease.Source of table.
type nameLeases struct {
	table    *lease.Table
	versions nameVersions

	mutex sync.Mutex
	// changeCounts has the number of unfinished changes of each object's key.
	changeCounts map[string]int
	// readers is keyed by gateway ID.
	readers   map[uint64]*nameReader
	sweepTime time.Time
}

func newNameLeases(confirmTerm func(context.Context) error) *nameLeases {
	n := &nameLeases{changeCounts: map[string]int{}, readers: map[uint64]*nameReader{}, versions: nameVersions{histories: map[string]*versionHistory{}}}
	n.table = lease.NewTable(lease.Names, n, confirmTerm)
	return n
}

// getReader requires n.mutex.
func (n *nameLeases) getReader(request *wire.RenewLeasesRequest) *nameReader {
	reader := n.readers[request.GatewayId]
	if reader == nil {
		n.forgetIdleReaders()
		reader = newNameReader(request.CacheCapacity)
		n.readers[request.GatewayId] = reader
	}
	reader.hasPolled = true
	return reader
}

// forgetIdleReaders requires n.mutex. It forgets the readers without a poll since an earlier call, at least readerRetention ago.
func (n *nameLeases) forgetIdleReaders() {
	if time.Since(n.sweepTime) < readerRetention {
		return
	}
	maps.DeleteFunc(n.readers, func(_ uint64, reader *nameReader) bool { return !reader.hasPolled })
	for _, reader := range n.readers {
		reader.hasPolled = false
	}
	n.sweepTime = time.Now()
}

func (n *nameLeases) GetCursor(request *wire.RenewLeasesRequest) lease.Cursor {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.getReader(request).cursor
}

func (n *nameLeases) ListChanges(request *wire.RenewLeasesRequest, after lease.Cursor) (*wire.LeaseUpdate, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.getReader(request).listRevocations(after), nil
}

// recordReads returns nil if one of keys is being changed, or the gateway has asked for no lease. Otherwise, a value that is read
// after this call is revoked at that gateway, at a later cursor, before it changes.
func (n *nameLeases) recordReads(gatewayID uint64, keys [][]byte) *wire.NameCursor {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	reader := n.readers[gatewayID]
	if reader == nil || slices.ContainsFunc(keys, func(key []byte) bool { return n.changeCounts[string(key)] > 0 }) {
		return nil
	}
	reader.addKeys(keys)
	return &wire.NameCursor{SequenceId: reader.cursor.ID, RevocationCount: reader.cursor.Count}
}

// mayHaveRead reports whether recordReads would leave the gateway's filter as it is.
func (n *nameLeases) mayHaveRead(gatewayID uint64, key []byte) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	reader := n.readers[gatewayID]
	return reader != nil && reader.mayHaveKey(hashNameKey(key))
}

// beginChange stops key from being cached until finish is called, and reports whether it has another change.
func (n *nameLeases) beginChange(key string) (isConcurrent bool, finish func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.changeCounts[key]++
	return n.changeCounts[key] > 1, func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if n.changeCounts[key]--; n.changeCounts[key] == 0 {
			delete(n.changeCounts, key)
		}
	}
}

// revokeName follows beginChange, and returns once no gateway can use what it cached, or is about to cache, for name.
func (n *nameLeases) revokeName(ctx context.Context, name *wire.RevokedName) error {
	return n.table.WaitFor(ctx, n.addRevocations(name))
}

// addRevocations revokes name at the gateways that may have it. It returns, by gateway ID, the cursors that a change of name awaits.
func (n *nameLeases) addRevocations(name *wire.RevokedName) map[uint64]lease.Cursor {
	hash, required := hashNameKey(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, name.Bucket, name.Key)), map[uint64]lease.Cursor{}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for gatewayID, reader := range n.readers {
		if reader.mayHaveKey(hash) {
			reader.addRevocation(name)
			required[gatewayID] = reader.cursor
		} else if reader.resetCount > 0 {
			required[gatewayID] = lease.Cursor{ID: reader.cursor.ID, Count: reader.resetCount}
		}
	}
	return required
}
