package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A starting gateway copies the logs of tombstoneSourceCount others, because one may have lost its disk too.
	tombstoneSourceCount   = 3
	maxTombstoneCopies     = 8
	tombstonePageSize      = 8192
	tombstonePageTimeout   = time.Second
	tombstoneRetryInterval = time.Second
	// missedTombstoneTimeout bounds how long a read without the catalog waits for other gateways.
	missedTombstoneTimeout = 250 * time.Millisecond
	minTombstoneRetryDelay = 100 * time.Millisecond
)

// copyTombstones obtains the tombstones that this gateway's disk may lack. It closes hasAskedForTombstones after its
// first round. Until the gateway closes, it repeats that while no other gateway has answered or a shard has no confirmed load mark.
func (g *Gateway) copyTombstones() {
	finishRound := sync.OnceFunc(func() { close(g.hasAskedForTombstones) })
	for hasSource := false; g.ctx.Err() == nil; syncutil.Sleep(g.ctx, tombstoneRetryInterval) {
		if hasSource && !slices.ContainsFunc(g.listStartedShards(), func(s *shard) bool { return s.getTombstoneState() < tombstonesConfirmed }) {
			continue
		}
		var sourceCount atomic.Int64
		var copies errgroup.Group
		copies.SetLimit(maxTombstoneCopies)
		addresses := g.cluster.GetDirectory().GetGatewayAddresses()
		for _, index := range rand.Perm(len(addresses)) {
			copies.Go(func() error {
				if addresses[index] != g.address && sourceCount.Load() < tombstoneSourceCount && <-g.tombstoneSources.requestCopy(addresses[index]) {
					sourceCount.Add(1)
				}
				return nil
			})
		}
		_ = copies.Wait() // The copies return no error.
		finishRound()
		hasSource = hasSource || sourceCount.Load() > 0
	}
}

// tombstoneSource is the progress of copying another gateway's log.
type tombstoneSource struct {
	// Only the running copy uses cursor.
	cursor *wire.ListTombstonesRequest
	// startedAt is zero unless a copy is running. The next copy answers waiters.
	startedAt, retryTime time.Time
	waiters              []chan bool
}

// tombstoneSources copies other gateways' tombstones, with at most one call to each at a time.
type tombstoneSources struct {
	gateway *Gateway
	// logID identifies this gateway's indexes of records. It also selects the gateways that it asks first.
	logID uint64

	mutex     sync.Mutex
	byAddress map[string]*tombstoneSource
}

func newTombstoneSources(g *Gateway) *tombstoneSources {
	return &tombstoneSources{gateway: g, logID: max(rand.Uint64(), 1), byAddress: map[string]*tombstoneSource{}}
}

// requestCopy returns a channel that receives whether a copy which began after this call has succeeded.
func (t *tombstoneSources) requestCopy(address string) <-chan bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	source, result := t.byAddress[address], make(chan bool, 1)
	if source == nil {
		source = &tombstoneSource{cursor: &wire.ListTombstonesRequest{}}
		t.byAddress[address] = source
	}
	if source.waiters = append(source.waiters, result); source.startedAt.IsZero() {
		source.startedAt = time.Now()
		t.gateway.startGoroutine(func() { t.runCopies(address, source) })
	}
	return result
}

func (t *tombstoneSources) runCopies(address string, source *tombstoneSource) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(source.waiters) > 0 {
		waiters := source.waiters
		source.waiters, source.startedAt = nil, time.Now()
		t.mutex.Unlock()
		err := t.copyPages(address, source)
		t.mutex.Lock()
		if err != nil {
			source.retryTime = time.Now().Add(max(2*time.Since(source.startedAt), minTombstoneRetryDelay))
		}
		for _, result := range waiters {
			result <- err == nil
		}
	}
	source.startedAt = time.Time{}
}

func (t *tombstoneSources) copyPages(address string, source *tombstoneSource) error {
	g := t.gateway
	start := g.beginLoad()
	for {
		ctx, cancel := context.WithTimeout(g.ctx, tombstonePageTimeout)
		page, err := wire.ListTombstones.Call(ctx, g.getGateway(address), source.cursor)
		cancel()
		if err == nil {
			err = g.addTombstones(page.Tombstones, false)
		}
		if err != nil {
			return err
		}
		source.cursor = &wire.ListTombstonesRequest{StartIndex: page.NextIndex, LogId: page.LogId}
		if len(page.Tombstones) < tombstonePageSize {
			sourceMark := computeLoadMark(start.directory, address)
			for _, s := range g.listStartedShards() {
				isConfirmed, state := page.ConfirmedLoadMarks[s.index] == sourceMark, s.getTombstoneState()
				switch {
				case sourceMark == 0:
				case page.LoadMarks[s.index] == sourceMark || isConfirmed && state < tombstonesUnconfirmed:
					g.markLoaded(s.index, start)
				case isConfirmed && state == tombstonesUnconfirmed:
					g.supplementMark(s.index, start)
				}
			}
			return nil
		}
	}
}

// isResponsive is false for a gateway whose last copy has just failed, or is late.
func (t *tombstoneSources) isResponsive(address string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	source := t.byAddress[address]
	return source == nil || !time.Now().Before(source.retryTime) && (source.startedAt.IsZero() || time.Since(source.startedAt) < missedTombstoneTimeout)
}

// copyMissedTombstones asks other gateways for the deletes that this one has missed since its lease ended.
func (t *tombstoneSources) copyMissedTombstones() {
	addresses := t.gateway.cluster.GetDirectory().GetGatewayAddresses()
	var results []<-chan bool
	for offset := 0; offset < len(addresses) && len(results) < tombstoneSourceCount; offset++ {
		address := addresses[(int(t.logID%uint64(len(addresses)))+offset)%len(addresses)]
		if address != t.gateway.address && t.isResponsive(address) {
			results = append(results, t.requestCopy(address))
		}
	}
	ctx, cancel := context.WithTimeout(t.gateway.ctx, missedTombstoneTimeout)
	defer cancel()
	for _, result := range results {
		select {
		case <-result:
		case <-ctx.Done():
		}
	}
}

// addTombstones adds tombstones to the log, which is synced in the background.
func (g *Gateway) addTombstones(tombstones []*wire.Tombstone, isFromLeader bool) error {
	for _, deleted := range tombstones {
		id, err := crypt.ParseFileID(deleted.FileId)
		if err != nil {
			return link.Errorf(link.CodeInvalid, "%w", err)
		}
		g.tombstones.addRecord(tombstoneRecord{tombstoneKey{deleted.Epoch, id, deleted.VolumeId}, deleted.Generation}, isFromLeader)
	}
	syncutil.Notify(g.tombstonesChanged)
	return nil
}

// storeTombstones adds tombstones to the log, and syncs all of it.
func (g *Gateway) storeTombstones(tombstones []*wire.Tombstone) error {
	if err := g.addTombstones(tombstones, false); err != nil {
		return err
	}
	return g.tombstones.syncFile()
}

// listTombstones gives each record its key's current generation, which a revocation may have lowered.
func (g *Gateway) listTombstones(_ context.Context, request *wire.ListTombstonesRequest) (*wire.ListTombstonesResponse, error) {
	page, startIndex := &wire.ListTombstonesResponse{LogId: g.tombstoneSources.logID}, request.StartIndex
	if request.LogId != 0 && request.LogId != page.LogId {
		startIndex = 0
	}
	// The marks are read before the records that they cover. A disk that may be old offers none.
	page.LoadMarks, page.ConfirmedLoadMarks = map[uint32]uint64{}, map[uint32]uint64{}
	marks := g.tombstones.copyLoadMarks()
	for _, s := range g.listStartedShards() {
		if state := s.getTombstoneState(); state == tombstonesLoaded {
			page.LoadMarks[s.index] = marks[s.index]
		} else if state == tombstonesConfirmed {
			page.ConfirmedLoadMarks[s.index] = marks[s.index]
		}
	}
	records, nextIndex := g.tombstones.listRecords(startIndex, tombstonePageSize)
	page.NextIndex = nextIndex
	epoch := g.cluster.GetDirectory().GetEpoch()
	for _, record := range records {
		page.Tombstones = append(page.Tombstones, &wire.Tombstone{
			Epoch: epoch | record.Key.Epoch&wire.DeleteBoundFlag, FileId: record.Key.FileID[:], VolumeId: record.Key.VolumeID,
			Generation: g.tombstones.getEntry(record.Key).Generation,
		})
	}
	return page, nil
}
