package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/gateway/locate"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/gateway/upload"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/pendingcopy"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The tests run in synctest bubbles, so every duration in them is simulated time.

const (
	mockVolumeID = 7
	mockLease    = 4 * time.Second
	mockTarget   = 8
	// lookupHedgeDelay is that of package locate.
	lookupHedgeDelay = 30 * time.Millisecond
	maxBufferedBytes = upload.MaxBufferedBytes
)

var errConnectionRefused = link.Errorf(link.CodeUnavailable, "connection refused")

// mockNode adds pauses, refusals and latency to a mux.
type mockNode struct {
	mux                 *link.Mux
	isPaused, isStopped atomic.Bool
	latency             atomic.Int64
}

func (n *mockNode) Call(ctx context.Context, request link.Request) (link.Response, error) {
	if n.isStopped.Load() {
		return link.Response{}, errConnectionRefused
	}
	if latency := time.Duration(n.latency.Load()); latency > 0 {
		syncutil.Sleep(ctx, latency)
	}
	for n.isPaused.Load() && syncutil.Sleep(ctx, 50*time.Millisecond) {
	}
	return n.mux.Call(ctx, request)
}

type mockPeer struct {
	mockNode
	id                              uint64
	spec                            *wire.PeerSpec
	isOffline, refusesCorruptRanges atomic.Bool
	isVerifyOnly                    atomic.Bool
	// ignoresAppends confirms appends without storing them.
	ignoresAppends                           atomic.Bool
	uplink, downlink, readDelay, claimedSize atomic.Int64
	readCount, readBytes, appendCount        atomic.Int64
	locateCount                              atomic.Int64
	claimedGeneration                        atomic.Uint64
	lastDeadlineMs                           atomic.Int32
	// secondVolumeID, unless it is zero, has each file too.
	secondVolumeID atomic.Uint64
	// appendedGenerations maps a crypt.FileID to the generation of its copy, if an append has written that.
	appendedGenerations sync.Map
	pendingCopies       pendingcopy.Table

	mutex              sync.Mutex
	files              map[crypt.FileID][]byte
	badChunks          []int64
	partial            map[uint64]map[int64][]byte
	upQueue, downQueue mockLink
}

func newMockPeer(id uint64) *mockPeer {
	p := &mockPeer{id: id, files: map[crypt.FileID][]byte{}, partial: map[uint64]map[int64][]byte{}}
	p.mux = link.NewMux()
	wire.Read.HandleWithPayload(p.mux, p.handleRead)
	wire.Prove.Handle(p.mux, p.handleProve)
	wire.Append.HandleWithPayload(p.mux, p.handleAppend)
	p.registerResumeWrite()
	wire.AnnounceCommits.Handle(p.mux, p.pendingCopies.HandleAnnouncement)
	wire.AppendFiles.HandleWithPayload(p.mux, p.handleAppendFiles)
	wire.Locate.Handle(p.mux, func(_ context.Context, request *wire.LocateRequest) (*wire.LocateResponse, error) {
		p.locateCount.Add(1)
		response := &wire.LocateResponse{}
		for _, id := range request.FileIds {
			if size := max(int64(len(p.getCopy(crypt.FileID(id)))), p.claimedSize.Load()); size > 0 {
				response.Files = append(response.Files, &wire.LocatedFile{VolumeId: mockVolumeID, File: &wire.FileEntry{
					FileId: id, Generation: p.claimedGeneration.Load(), SealedSize: size,
				}})
				if volumeID := p.secondVolumeID.Load(); volumeID != 0 {
					response.Files = append(response.Files, &wire.LocatedFile{VolumeId: volumeID, File: &wire.FileEntry{FileId: id, Generation: 1, SealedSize: size}})
				}
			}
		}
		p.pendingCopies.MarkFiles(response.Files)
		return response, nil
	})
	return p
}

func (p *mockPeer) getCopy(id crypt.FileID) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.files[id]
}

func (p *mockPeer) setCopy(id crypt.FileID, sealed []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.files[id] = sealed
	p.appendedGenerations.Delete(id)
}

func (p *mockPeer) corruptChunk(id crypt.FileID, index int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.files[id] = bytes.Clone(p.files[id])
	p.files[id][index*crypt.SealedChunkSize] ^= 1
	p.badChunks = append(p.badChunks, index)
}

func (p *mockPeer) handleRead(ctx context.Context, request *wire.ReadRequest, _ []byte) (*wire.ReadResponse, []byte, error) {
	p.readCount.Add(1)
	p.lastDeadlineMs.Store(request.DeadlineMs)
	p.mutex.Lock()
	sealed := p.files[crypt.FileID(request.FileId)]
	isCorrupt := slices.ContainsFunc(p.badChunks, func(index int64) bool {
		return index*crypt.SealedChunkSize >= request.Offset && index*crypt.SealedChunkSize < request.Offset+request.Length
	})
	p.mutex.Unlock()
	delay, response := time.Duration(p.readDelay.Load()), p.upQueue.describeQueue()
	switch {
	case sealed == nil:
		return nil, nil, link.Errorf(link.CodeNotFound, "no such file")
	case request.Length > wire.PartSize:
		return nil, nil, link.Errorf(link.CodeInvalid, "length is %d", request.Length)
	case isCorrupt && p.refusesCorruptRanges.Load():
		return nil, nil, link.Errorf(link.CodeCorrupt, "checksum mismatch")
	case delay > 0 && !syncutil.Sleep(ctx, delay), !p.upQueue.sendMessage(ctx, p.uplink.Load(), request.Length, request.DeadlineMs, request.TargetMs):
		return nil, nil, ctx.Err()
	}
	payload := sealed[min(request.Offset, int64(len(sealed))):min(request.Offset+request.Length, int64(len(sealed)))]
	p.readBytes.Add(int64(len(payload)))
	return response, payload, nil
}

func (p *mockPeer) handleAppend(ctx context.Context, request *wire.AppendRequest, payload []byte) (*wire.AppendResponse, []byte, error) {
	if !p.downQueue.sendMessage(ctx, p.downlink.Load(), int64(len(payload)), 0, 0) {
		return nil, nil, ctx.Err()
	}
	p.appendCount.Add(1)
	p.pendingCopies.RecordAppend(request.VolumeId, request.IsPending, request.File)
	if crc32.Checksum(payload, peerwrite.CastagnoliTable) != request.PayloadCrc32C || int64(len(payload)) != min(wire.PartSize, request.File.SealedSize-request.Offset) {
		return nil, nil, link.Errorf(link.CodeInvalid, "invalid part at offset %d", request.Offset)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.partial[request.WriterId] == nil {
		p.partial[request.WriterId] = map[int64][]byte{}
	}
	parts := p.partial[request.WriterId]
	parts[request.Offset] = payload
	if int64(len(parts))*wire.PartSize < request.File.SealedSize {
		return &wire.AppendResponse{}, nil, nil
	}
	sealed := make([]byte, request.File.SealedSize)
	for offset, part := range parts {
		copy(sealed[offset:], part)
	}
	delete(p.partial, request.WriterId)
	if !p.ignoresAppends.Load() {
		p.files[crypt.FileID(request.File.FileId)] = sealed
		p.appendedGenerations.Store(crypt.FileID(request.File.FileId), request.File.Generation)
	}
	return &wire.AppendResponse{Complete: true}, nil, nil
}

type mockRecord struct {
	entry                 *wire.FileEntry
	isCommitted           bool
	peerIDs, otherPeerIDs []uint64
	// accessKey is that of the first intent.
	accessKey string
}

// mockCluster is one shard with a leader and a follower, and its peers. A peer's ID is also its placement number.
type mockCluster struct {
	key              crypt.Key
	peers            []*mockPeer
	leader, follower mockNode
	// hasNoSocketSamples models gateways that do not run on Linux.
	hasNoSocketSamples bool
	// lookupDelay holds a leader's answer back after it was computed.
	lookupDelay, lookupCount, renewCount, abortedCommits atomic.Int64
	isWatchStopped                                       atomic.Bool

	mutex   sync.Mutex
	records map[crypt.FileID]mockRecord
	// frozenRecords, if set, is the follower's stale state.
	frozenRecords  map[crypt.FileID]mockRecord
	deletes        []*wire.LocatedFile
	isNamed        atomic.Bool
	deleted        chan struct{}
	confirmedCount uint64
	leaseExpiry    time.Time
	generation     uint64
	reports        []*wire.CopyReport
	stableHolders  uint64
	latePeerIDs    []uint64
	getGroup       func(peerID uint64) int32
	// gateways has the registered gateways, by address.
	gateways map[string]*mockNode
	// incarnations is replaced, never modified.
	incarnations map[string]*wire.GatewayIncarnation
	// purgedCount of the deletes are no longer listed as dead copies.
	purgedCount int
}

func newMockCluster(peerCount int) *mockCluster {
	c := &mockCluster{
		key: crypt.Key{1}, records: map[crypt.FileID]mockRecord{}, deleted: make(chan struct{}, 1),
		getGroup: func(peerID uint64) int32 { return int32(peerID) }, gateways: map[string]*mockNode{},
	}
	for index := range peerCount {
		c.peers = append(c.peers, newMockPeer(uint64(index+1)))
	}
	c.leader.mux, c.follower.mux = link.NewMux(), link.NewMux()
	wire.Lookup.Handle(c.leader.mux, func(ctx context.Context, request *wire.LookupRequest) (*wire.LookupResponse, error) {
		c.lookupCount.Add(1)
		response := c.readRecord(request.FileId, false)
		if delay := c.lookupDelay.Load(); delay > 0 {
			syncutil.Sleep(ctx, time.Duration(delay))
		}
		return response, nil
	})
	wire.Lookup.Handle(c.follower.mux, func(_ context.Context, request *wire.LookupRequest) (*wire.LookupResponse, error) {
		if response := c.readRecord(request.FileId, true); response.Found && !request.Linearizable {
			return response, nil
		}
		return nil, link.Errorf(link.CodeNotLeader, "not the leader")
	})
	for mux, isFollower := range map[*link.Mux]bool{c.leader.mux: false, c.follower.mux: true} {
		wire.LookupBatch.Handle(mux, func(ctx context.Context, request *wire.LookupBatchRequest) (*wire.LookupBatchResponse, error) {
			response := &wire.LookupBatchResponse{}
			fileCount, err := request.CountFiles()
			for index := range fileCount {
				found := c.readRecord(request.GetFileID(index)[:], isFollower).GetLocation()
				response.AddLocation(&found)
			}
			if !isFollower {
				c.lookupCount.Add(1)
				syncutil.Sleep(ctx, time.Duration(c.lookupDelay.Load()))
			}
			return response, err
		})
	}
	wire.ListDeadCopies.Handle(c.leader.mux, c.listDeadCopies)
	wire.ReadDirectory.Handle(c.leader.mux, func(context.Context, *wire.Empty) (*wire.Directory, error) {
		return c.GetDirectory(), nil
	})
	wire.RenewFileLeases.Handle(c.leader.mux, c.renewLeases)
	wire.DeleteFile.Handle(c.leader.mux, c.deleteFile)
	wire.GetNames.Handle(c.leader.mux, func(context.Context, *wire.GetNamesRequest) (*wire.GetNamesResponse, error) {
		return &wire.GetNamesResponse{}, nil
	})
	wire.BeginUpload.Handle(c.leader.mux, c.beginUpload)
	wire.WriteBatch.Handle(c.leader.mux, c.writeBatch)
	wire.RenewUpload.Handle(c.leader.mux, func(context.Context, *wire.GenerationRequest) (*wire.Empty, error) {
		c.renewCount.Add(1)
		return &wire.Empty{}, nil
	})
	wire.ReportCopies.Handle(c.leader.mux, func(_ context.Context, request *wire.ReportCopiesRequest) (*wire.Empty, error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.reports = append(c.reports, request.Reports...)
		return &wire.Empty{}, nil
	})
	return c
}

func (c *mockCluster) Route(peerID uint64) link.Caller     { return c.peers[peerID-1] }
func (c *mockCluster) RouteData(peerID uint64) link.Caller { return c.Route(peerID) }
func (c *mockCluster) IsLocal(uint64) bool                 { return true }

func (c *mockCluster) GetIdleTime(uint64) (time.Duration, bool) { return 0, false }

// ConfirmSilence takes as long as link.Conn.ConfirmSilence. TCP's round trip explains a peer's latency, but not its pause.
func (c *mockCluster) ConfirmSilence(ctx context.Context, peerID uint64) bool {
	return syncutil.Sleep(ctx, 2250*time.Millisecond) && c.peers[peerID-1].isPaused.Load() && !c.hasNoSocketSamples
}

func (c *mockCluster) GetPeer(peerID uint64) (presence.State, *wire.PeerPresence) {
	if c.peers[peerID-1].isOffline.Load() {
		return presence.Offline, nil
	}
	return presence.Online, &wire.PeerPresence{Spec: c.peers[peerID-1].spec}
}

func (*mockCluster) ListLatestArrivals() []uint64 { return nil }

func (c *mockCluster) ListOnlinePeers() (peerIDs []uint64) {
	for _, peer := range c.peers {
		peerIDs = append(peerIDs, peer.id)
	}
	return peerIDs
}

func (c *mockCluster) GetDirectory() *wire.Directory {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &wire.Directory{
		Epoch: 1, Settings: &wire.Settings{ShardCount: 1}, CoordinatorAddresses: []string{"leader"},
		GatewayAddresses: slices.Sorted(maps.Keys(c.gateways)), GatewayIncarnations: c.incarnations,
	}
}

func (c *mockCluster) getGateway(address string) link.Caller {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.gateways[address]
}

func (c *mockCluster) WaitForDirectory(context.Context) (*wire.Directory, error) {
	return c.GetDirectory(), nil
}
func (c *mockCluster) GetLeader(uint32) link.Caller                  { return &c.leader }
func (c *mockCluster) GetLeaderAddress(uint32) string                { return "leader" }
func (c *mockCluster) SetPresumedLeader(uint32, string)              {}
func (c *mockCluster) GetPolledCoordinator(string, bool) link.Caller { return &c.leader }
func (c *mockCluster) ListReplicas(uint32) []link.Caller {
	return []link.Caller{&c.leader, &c.follower}
}

func (c *mockCluster) readRecord(id []byte, isFollower bool) *wire.LookupResponse {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record, deleteCount := c.records[crypt.FileID(id)], len(c.deletes)
	if isFollower && c.frozenRecords != nil {
		record, deleteCount = c.frozenRecords[crypt.FileID(id)], 0
	}
	var deleted *wire.FileVersion
	for _, entry := range c.deletes[:deleteCount] {
		if !record.isCommitted && bytes.Equal(entry.File.FileId, id) {
			deleted = &wire.FileVersion{VolumeId: entry.VolumeId, Generation: entry.File.Generation}
		}
	}
	return &wire.LookupResponse{
		Found: record.isCommitted, VolumeId: mockVolumeID, File: record.entry, Deleted: deleted,
		PeerIds: record.peerIDs, OtherPeerIds: record.otherPeerIDs, DeleteCount: uint64(deleteCount), StableHolders: c.stableHolders,
	}
}

// renewLeases gives every shard the same deletes.
func (c *mockCluster) renewLeases(ctx context.Context, request *wire.RenewLeasesRequest) (*wire.RenewLeasesResponse, error) {
	c.mutex.Lock()
	c.confirmedCount = request.CursorCounts[0]
	shouldWait := request.CursorIds[0] != 0 && time.Now().Before(c.leaseExpiry) && c.confirmedCount == uint64(len(c.deletes))
	c.mutex.Unlock()
	if shouldWait {
		select {
		case <-ctx.Done():
		case <-c.deleted:
		case <-time.After(time.Second):
		}
	}
	if c.isWatchStopped.Load() {
		return nil, errConnectionRefused
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leaseExpiry = time.Now().Add(mockLease)
	response := &wire.RenewLeasesResponse{ClockId: rand.Uint64(), LeaseMs: mockLease.Milliseconds()}
	for shard, cursorID := range request.CursorIds {
		update := &wire.LeaseUpdate{Shard: uint32(shard), CursorId: 1, CursorCount: uint64(len(c.deletes)), DropAll: cursorID == 0}
		if !update.DropAll {
			update.Files = c.deletes[request.CursorCounts[shard]:]
		}
		response.Updates = append(response.Updates, update)
		response.RenewedShards, response.StartOffsetsNs = append(response.RenewedShards, uint32(shard)), append(response.StartOffsetsNs, 0)
	}
	return response, nil
}

func (c *mockCluster) listDeadCopies(context.Context, *wire.ListDeadCopiesRequest) (*wire.ListDeadCopiesResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	page := &wire.ListDeadCopiesResponse{}
	for _, deleted := range c.deletes[c.purgedCount:] {
		page.Tombstones = append(page.Tombstones, &wire.Tombstone{FileId: deleted.File.FileId, VolumeId: deleted.VolumeId, Generation: deleted.File.Generation})
	}
	return page, nil
}

// deleteFile leaves the copies on the peers, as a real delete does for a while.
func (c *mockCluster) deleteFile(ctx context.Context, request *wire.DeleteFileRequest) (*wire.DeleteFileResponse, error) {
	if c.isNamed.Load() {
		return nil, link.Errorf(link.CodeConflict, "names refer to the file")
	}
	c.mutex.Lock()
	record := c.records[crypt.FileID(request.FileId)]
	found := record.isCommitted && record.entry.Generation == request.Expected.GetGeneration()
	if found {
		delete(c.records, crypt.FileID(request.FileId))
		c.deletes = append(c.deletes, &wire.LocatedFile{VolumeId: mockVolumeID, File: record.entry})
	}
	deleteCount, expiry := uint64(len(c.deletes)), c.leaseExpiry
	c.mutex.Unlock()
	syncutil.Notify(c.deleted)
	for isConfirmed := false; !isConfirmed && time.Now().Before(expiry) && syncutil.Sleep(ctx, time.Millisecond); {
		c.mutex.Lock()
		isConfirmed = c.confirmedCount >= deleteCount
		c.mutex.Unlock()
	}
	return &wire.DeleteFileResponse{Found: found}, nil
}

func (c *mockCluster) beginUpload(_ context.Context, request *wire.BeginUploadRequest) (*wire.BeginUploadResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latePeerIDs = request.LatePeerIds
	id := crypt.FileID(request.FileId)
	record, exists := c.records[id]
	if !exists {
		c.generation++
		record.entry, record.accessKey = &wire.FileEntry{FileId: id[:], Generation: c.generation, SealedSize: request.SealedSize}, request.GetAccessKey()
		c.records[id] = record
	}
	response := &wire.BeginUploadResponse{VolumeId: mockVolumeID, Generation: record.entry.Generation, Known: record.isCommitted}
	response.IsRetry = exists && request.AccessKey != nil && *request.AccessKey == record.accessKey
	groups := map[int32]bool{}
	for _, peer := range c.peers {
		if group := c.getGroup(peer.id); len(response.Targets) < mockTarget && !slices.Contains(request.FailedPeerIds, peer.id) {
			groups[group] = true
			response.Targets = append(response.Targets, &wire.UploadTarget{
				PeerId: peer.id, Placement: uint32(peer.id), Group: group, HasCopy: slices.Contains(record.peerIDs, peer.id),
				VerifyOnly: peer.isVerifyOnly.Load(),
			})
		}
	}
	if len(groups) < wire.AcknowledgementGroups {
		return nil, link.Errorf(link.CodeUnavailable, "only %d churn groups are online", len(groups))
	}
	return response, nil
}

// commitUpload checks the acknowledgement rule against the peers' actual copies.
func (c *mockCluster) commitUpload(_ context.Context, request *wire.CommitUploadRequest) (*wire.CommitUploadResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	id := crypt.FileID(request.FileId)
	if c.abortedCommits.Add(-1) >= 0 {
		delete(c.records, id)
	}
	record := c.records[id]
	if record.entry.GetGeneration() != request.Generation {
		return nil, link.Errorf(link.CodeAborted, "generation %d was aborted", request.Generation)
	}
	size, _ := crypt.ComputePlainSize(record.entry.SealedSize)
	groups := map[int32]bool{}
	for _, placement := range request.Placements {
		peerID := uint64(placement)
		if _, err := c.key.NewFileCipher(id, size).Open(nil, c.peers[peerID-1].getCopy(id), 0); err != nil {
			return nil, link.Errorf(link.CodeInvalid, "peer %d has no intact copy", peerID)
		}
		groups[c.getGroup(peerID)] = true
		if !slices.Contains(record.peerIDs, peerID) {
			record.peerIDs = slices.Concat(record.peerIDs, []uint64{peerID})
		}
	}
	if len(groups) < wire.AcknowledgementGroups {
		return nil, link.Errorf(link.CodeInvalid, "placements %v break the acknowledgement rule", request.Placements)
	}
	created := !record.isCommitted
	record.isCommitted = true
	c.records[id] = record
	return &wire.CommitUploadResponse{Created: created}, nil
}

func (c *mockCluster) listReportedPeers(kind wire.CopyReport_Kind) (peerIDs []uint64) {
	time.Sleep(time.Second)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, report := range c.reports {
		if report.Kind == kind {
			peerIDs = append(peerIDs, report.PeerId)
		}
	}
	slices.Sort(peerIDs)
	return slices.Compact(peerIDs)
}

func (c *mockCluster) sumPeers(getCounter func(*mockPeer) *atomic.Int64) (sum int64) {
	for _, peer := range c.peers {
		sum += getCounter(peer).Load()
	}
	return sum
}

func (c *mockCluster) countReads() int64 {
	return c.sumPeers(func(p *mockPeer) *atomic.Int64 { return &p.readCount })
}

func (c *mockCluster) countReadBytes() int64 {
	return c.sumPeers(func(p *mockPeer) *atomic.Int64 { return &p.readBytes })
}

type testFile struct {
	data   []byte
	sha256 [32]byte
	id     crypt.FileID
	entry  *wire.FileEntry
}

func (c *mockCluster) generateFile(seed uint64, size int) testFile {
	file := testFile{data: make([]byte, size)}
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(file.data)
	file.sha256 = sha256.Sum256(file.data)
	file.id = c.key.ComputeFileID(file.sha256)
	return file
}

// addFile stores a file on peers without the gateway.
func (c *mockCluster) addFile(seed uint64, size int, peerIDs ...uint64) testFile {
	file := c.generateFile(seed, size)
	sealed := c.key.NewFileCipher(file.id, int64(size)).Seal(nil, file.data, 0)
	for _, peerID := range peerIDs {
		c.peers[peerID-1].setCopy(file.id, sealed)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.generation++
	file.entry = &wire.FileEntry{FileId: file.id[:], Generation: c.generation, SealedSize: int64(len(sealed))}
	c.records[file.id] = mockRecord{entry: file.entry, isCommitted: true, peerIDs: peerIDs}
	return file
}

func (c *mockCluster) setHolders(file testFile, peerIDs, otherPeerIDs []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.records[file.id] = mockRecord{entry: file.entry, isCommitted: true, peerIDs: peerIDs, otherPeerIDs: otherPeerIDs}
}

// startGateway returns a gateway that has its lease. The cleanup checks that every reservation was released.
func (c *mockCluster) startGateway(t testing.TB, config Config) *Gateway {
	config.Key, config.Peers, config.SpoolDirectory = c.key, c, cmp.Or(config.SpoolDirectory, t.TempDir())
	config.CacheDirectory = cmp.Or(config.CacheDirectory, t.TempDir())
	if config.Cluster == nil {
		config.Cluster = c
	}
	config.Metrics, config.Logger = prometheus.NewRegistry(), slog.New(slog.DiscardHandler)
	node := &mockNode{mux: link.NewMux()}
	c.mutex.Lock()
	config.Address = cmp.Or(config.Address, fmt.Sprint("gateway-", len(c.gateways)))
	c.gateways[config.Address] = node
	c.mutex.Unlock()
	config.GetGateway = c.getGateway
	g, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	g.RegisterHandlers(node.mux)
	g.SetRegistration(locate.Registration{Epoch: 1, ShardCount: config.Cluster.GetDirectory().Settings.ShardCount, IncarnationID: 1})
	t.Cleanup(func() {
		g.Close()
		for name, used := range map[string]int64{"spool": g.GetSpoolBytes(), "response": g.reader.ResponseMemory.GetUsed() + g.reader.SendMemory.GetUsed(), "upload": g.UploadMemory.GetUsed()} {
			if used != 0 {
				t.Errorf("%d bytes of the %s budget were not released", used, name)
			}
		}
		if g.reader.CountFlights() != 0 || !g.WriteBuffers.TryAcquire(upload.WriteBufferBytes) {
			t.Error("a response or a transfer buffer was not released")
		}
	})
	for !g.IsConfirmed() && !c.leader.isStopped.Load() {
		time.Sleep(time.Millisecond)
	}
	return g
}
