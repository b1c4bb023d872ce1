package locate

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/lease"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	modelEpoch    = 1
	modelVolumeID = 7
	modelLease    = 4 * time.Second
)

var errRefused = link.Errorf(link.CodeUnavailable, "connection refused")

// catalogState is immutable.
type catalogState struct {
	liveGenerations map[crypt.FileID]uint64
	deleteCount     uint64
}

// model is one shard with a leader, a replica that lags by any amount, and a holder that removes dead copies at any later time.
type model struct {
	leader, replica, holder *link.Mux
	refusesLoads            atomic.Bool

	mutex               sync.Mutex
	random              *rand.Rand
	current, replicated catalogState
	lastGeneration      uint64
	// deletes is the shard's log, of which the first truncatedCount are no longer listed.
	deletes        []*wire.LocatedFile
	truncatedCount uint64
	copies         []*wire.LocatedFile
	leases         *lease.Table
	leaseServer    *lease.Server
	termID         uint64
}

func newModel(seed uint64) *model {
	m := &model{
		leader: link.NewMux(), replica: link.NewMux(), holder: link.NewMux(), random: rand.New(rand.NewPCG(seed, 1)),
		current: catalogState{liveGenerations: map[crypt.FileID]uint64{}},
	}
	m.handleLookups(m.leader, &m.current)
	m.handleLookups(m.replica, &m.replicated)
	m.leaseServer = lease.StartServer(lease.Files, m.leader, slog.New(slog.DiscardHandler))
	m.beginTerm()
	wire.ListDeadCopies.Handle(m.leader, m.listDeadCopies)
	wire.ListChangedVolumes.Handle(m.leader, m.listVolume)
	wire.ListVolumeFiles.Handle(m.leader, m.listFiles)
	wire.Locate.Handle(m.holder, func(context.Context, *wire.LocateRequest) (*wire.LocateResponse, error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		return &wire.LocateResponse{Files: slices.Clone(m.copies)}, nil
	})
	return m
}

// delayMessage usually takes a few milliseconds, and sometimes almost half of locateCallTimeout.
func (m *model) delayMessage(ctx context.Context) bool {
	m.mutex.Lock()
	delay := time.Duration(m.random.Int64N(int64(8 * time.Millisecond)))
	if m.random.IntN(8) == 0 {
		delay *= 60
	}
	m.mutex.Unlock()
	return syncutil.Sleep(ctx, delay)
}

// connect delays requests and responses, and loses them while isCutOff returns true.
func (m *model) connect(server link.Caller, isCutOff func() bool) link.Caller {
	caller := link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if isCutOff() || !m.delayMessage(ctx) {
			return link.Response{}, errRefused
		}
		response, err := server.Call(ctx, request)
		if !m.delayMessage(ctx) || isCutOff() {
			return link.Response{}, errRefused
		}
		return response, err
	})
	return &caller
}

func describeGeneration(id crypt.FileID, generation uint64) *wire.LocatedFile {
	return &wire.LocatedFile{VolumeId: modelVolumeID, File: &wire.FileEntry{FileId: id[:], Generation: generation, SealedSize: crypt.ComputeSealedSize(1)}}
}

func (m *model) handleLookups(mux *link.Mux, state *catalogState) {
	lookUp := func(id crypt.FileID) *wire.LookupResponse {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		generation := state.liveGenerations[id]
		return &wire.LookupResponse{
			Found: generation != 0, VolumeId: modelVolumeID, File: describeGeneration(id, generation).File, PeerIds: []uint64{1}, DeleteCount: state.deleteCount,
		}
	}
	wire.Lookup.Handle(mux, func(_ context.Context, request *wire.LookupRequest) (*wire.LookupResponse, error) {
		return lookUp(crypt.FileID(request.FileId)), nil
	})
	wire.LookupBatch.Handle(mux, func(_ context.Context, request *wire.LookupBatchRequest) (*wire.LookupBatchResponse, error) {
		response := &wire.LookupBatchResponse{}
		fileCount, err := request.CountFiles()
		for index := range fileCount {
			found := lookUp(*request.GetFileID(index)).GetLocation()
			response.AddLocation(&found)
		}
		return response, err
	})
}

// beginTerm replaces the table of leases, as an election does.
func (m *model) beginTerm() {
	m.mutex.Lock()
	m.termID++
	source := modelTerm{m, m.termID}
	table := lease.NewTable(lease.Files, source, source.confirmTerm)
	m.leases = table
	m.mutex.Unlock()
	m.leaseServer.AddTable(0, table)
}

// modelTerm is the lease.Source of one term.
type modelTerm struct {
	*model
	id uint64
}

func (t modelTerm) confirmTerm(ctx context.Context) (err error) {
	t.delayMessage(ctx)
	t.update(func() {
		if t.termID != t.id {
			err = errRefused
		}
	})
	return err
}

func (t modelTerm) GetCursor(*wire.RenewLeasesRequest) lease.Cursor {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return lease.Cursor{ID: t.id, Count: t.current.deleteCount}
}

func (t modelTerm) ListChanges(_ *wire.RenewLeasesRequest, after lease.Cursor) (*wire.LeaseUpdate, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	update := &wire.LeaseUpdate{CursorId: t.id, CursorCount: t.current.deleteCount, DropAll: after.ID == 0 || after.Count < t.truncatedCount}
	if !update.DropAll {
		update.Files = slices.Clone(t.deletes[after.Count:])
	}
	return update, nil
}

// listVolume sometimes answers as a deposed leader would.
func (m *model) listVolume(context.Context, *wire.ListChangedVolumesRequest) (*wire.ListChangedVolumesResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.current
	if m.random.IntN(4) == 0 {
		state = m.replicated
	}
	live := seqset.Of(slices.Collect(maps.Values(state.liveGenerations))...).Subtract(seqset.Of(0))
	return &wire.ListChangedVolumesResponse{Epoch: modelEpoch, IsComplete: true, DeleteCount: state.deleteCount, Volumes: []*wire.IndexedVolume{
		{VolumeId: modelVolumeID, LiveGenerations: []byte(live), Holders: []*wire.IndexedHolder{{PeerId: 1}}},
	}}, nil
}

func (m *model) listFiles(_ context.Context, request *wire.ListVolumeFilesRequest) (*wire.ListVolumeFilesResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	files := &wire.VolumeFiles{VolumeId: modelVolumeID}
	for _, issued := range slices.Concat(m.deletes, slices.DeleteFunc(slices.Clone(m.copies), m.isDead)) {
		if seqset.Set(request.Volumes[0].Generations).Contains(issued.File.Generation) {
			files.FileKeys, files.Generations = append(files.FileKeys, wire.GetFileKey(issued.File.FileId)...), append(files.Generations, issued.File.Generation)
			files.SealedSizes = append(files.SealedSizes, issued.File.SealedSize)
		}
	}
	return &wire.ListVolumeFilesResponse{Epoch: modelEpoch, Volumes: []*wire.VolumeFiles{files}}, nil
}

// isDead requires m.mutex.
func (m *model) isDead(stored *wire.LocatedFile) bool {
	return m.current.liveGenerations[crypt.FileID(stored.File.FileId)] != stored.File.Generation
}

// listDeadCopies omits the recent deletes, on which the rule must not depend.
func (m *model) listDeadCopies(context.Context, *wire.ListDeadCopiesRequest) (*wire.ListDeadCopiesResponse, error) {
	if m.refusesLoads.Load() {
		return nil, errRefused
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var dead seqset.Set
	for _, stored := range m.copies {
		if m.isDead(stored) {
			dead = dead.Union(seqset.Of(stored.File.Generation))
		}
	}
	return &wire.ListDeadCopiesResponse{VolumeIds: []uint64{modelVolumeID}, DeadGenerations: [][]byte{[]byte(dead)}}, nil
}

func (m *model) fetchChunk(ctx context.Context, chunks fetch.Range) error {
	m.mutex.Lock()
	hasCopy := slices.ContainsFunc(m.copies, func(stored *wire.LocatedFile) bool { return stored.File.Generation == chunks.File.Generation })
	m.mutex.Unlock()
	if !m.delayMessage(ctx) || !hasCopy {
		return ErrUnavailable
	}
	return nil
}

func (m *model) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

// setLiveGeneration requires m.mutex.
func (m *model) setLiveGeneration(id crypt.FileID, generation uint64) {
	m.current = catalogState{maps.Clone(m.current.liveGenerations), uint64(len(m.deletes))}
	m.current.liveGenerations[id] = generation
}

// waitForLeases returns once every current lease has ended or includes the deletes so far. After an election, the gateway repeats its call.
func (m *model) waitForLeases(ctx context.Context) {
	for isCurrent := false; !isCurrent && ctx.Err() == nil; {
		var table *lease.Table
		var cursor lease.Cursor
		m.update(func() { table, cursor = m.leases, lease.Cursor{ID: m.termID, Count: m.current.deleteCount} })
		isCurrent = table.WaitForAll(ctx, cursor) == nil && modelTerm{m, cursor.ID}.confirmTerm(ctx) == nil
	}
}
