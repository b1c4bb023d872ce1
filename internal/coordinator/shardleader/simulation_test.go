package shardleader

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// policyHour is the fake real time in which one hour of policy time passes.
	policyHour = 3 * time.Second
	policyDay  = 24 * policyHour
	// volumeFileSize is the size of a file that gets a volume of its own.
	volumeFileSize = 64 << 10
	smallFileSize  = 100
)

// memoryGroup is a Raft group of one member. Its state is an indexed batch that is never committed, because a
// commit uses channels that belong to no synctest bubble.
type memoryGroup struct {
	shard    *catalog.Shard
	hasFault atomic.Bool
	mutex    sync.Mutex
	batch    *pebble.Batch
}

func (g *memoryGroup) Propose(ctx context.Context, command []byte) (any, error) {
	if err := g.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	defer g.shard.Publish()
	result, err := g.shard.Apply(g.batch, command)
	if err != nil {
		panic(err)
	}
	return result, nil
}

func (g *memoryGroup) ConfirmLeadership(ctx context.Context) error {
	if g.hasFault.Load() {
		return link.Errorf(link.CodeNotLeader, "the group has no quorum")
	}
	return ctx.Err()
}

func (g *memoryGroup) View(visit func(pebble.Reader) error) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return visit(g.batch)
}

// simulation runs the real leader, catalog, peer table and policy against mock peers, on a fake clock.
type simulation struct {
	termCount int
	*mockNetwork
	t                         *testing.T
	db                        *pebble.DB
	settings                  *wire.Settings
	group                     *memoryGroup
	peerTable                 *peertable.PeerTable
	leader                    atomic.Pointer[Leader]
	stopLeader, stopPeerTable func()
	clock                     *wire.Clock
	fileCount                 uint64
	// configureTerm, if not nil, edits the configuration of each new leader. term ends when that leader is stopped.
	configureTerm func(term context.Context, config *Config)
}

// quietLogger omits Pebble's informational messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// layout describes a simulated cluster. Peer i+1 is in churn group i modulo groupCount.
type layout struct {
	peerCount, groupCount int
	target, spare         uint32
}

// delegateSimulation may run the test elsewhere, and then does not return.
var delegateSimulation = func(*testing.T) {}

func runSimulation(t *testing.T, cluster layout, run func(*simulation)) {
	t.Helper()
	t.Parallel()
	delegateSimulation(t)
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	synctest.Test(t, func(t *testing.T) {
		// The virtual clock starts in 2000, from which the catalog derives no numbers.
		time.Sleep(time.Until(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)))
		s := &simulation{t: t, db: db, settings: wire.NewDefaultSettings()}
		s.settings.ShardCount, s.settings.MaxVolumeBytes = 1, volumeFileSize
		s.settings.Target, s.settings.Spare, s.settings.Floor = cluster.target, cluster.spare, wire.ChooseFloor(cluster.target)
		s.mockNetwork = newMockNetwork(func(reports []*wire.CopyReport) {
			_, _ = s.leader.Load().ReportCopies(t.Context(), &wire.ReportCopiesRequest{Reports: reports})
		})
		s.forbidWritesOverLimit()
		for index := range cluster.peerCount {
			group := index % cluster.groupCount
			s.peers = append(s.peers, &mockPeer{
				id: uint64(index + 1), isOnline: true, packs: map[uint64]*mockPack{},
				spec: &wire.PeerSpec{TimeZoneMinutes: proto.Int32(int32(group*180 - 600)), Network: fmt.Sprint("network", group)},
			})
		}
		s.clock = &wire.Clock{RealMs: time.Now().UnixMilli(), Scale: float64(time.Hour / policyHour)}
		s.startPeerTable()
		s.createShard()
		s.startLeader()
		defer func() { s.stopLeader() }()
		run(s)
	})
}

func (s *simulation) require(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// startPeerTable starts one without history.
func (s *simulation) startPeerTable() {
	root := catalog.RootState{Directory: &wire.Directory{Settings: s.settings}, Meta: &catalogpb.RootMeta{}}
	loaded, err := peertable.Load(peertable.History{Reader: s.db, Root: root}, func() *wire.Clock { return s.clock }, s.mockNetwork)
	s.require(err)
	ctx, cancel := context.WithCancel(s.t.Context())
	stopped := make(chan struct{})
	go func() { defer close(stopped); loaded.Run(ctx, s.changedPeers) }()
	s.peerTable, s.stopPeerTable = loaded, func() { cancel(); <-stopped }
}

func (s *simulation) createShard() {
	s.group = &memoryGroup{shard: catalog.NewShard(), batch: s.db.NewIndexedBatch()}
	s.require(catalog.SeedShard(s.group.batch, 0, &wire.Directory{Epoch: 1, Settings: s.settings, CatalogVersion: wire.CurrentCatalogVersion}))
	s.require(s.group.shard.Load(s.group.batch))
}

func (s *simulation) startLeader() {
	ctx, cancel := context.WithCancel(s.t.Context())
	config := Config{
		Group: s.group, Shard: s.group.shard, PeerTable: s.peerTable, Network: s.mockNetwork, Settings: s.settings, Logger: slog.New(slog.DiscardHandler),
		Seed: sha256.Sum256(fmt.Append(nil, s.t.Name(), s.termCount)),
	}
	if s.configureTerm != nil {
		s.configureTerm(ctx, &config)
	}
	leader := New(config)
	s.termCount++
	s.leader.Store(leader)
	stopped := make(chan struct{})
	go func() { defer close(stopped); leader.Run(ctx) }()
	s.stopLeader = func() { cancel(); <-stopped }
}

// simulatedFile is an upload, and the placements that have synced it.
type simulatedFile struct {
	isPart               bool
	id                   []byte
	volumeID, generation uint64
	placements           []uint32
}

// storeFile begins an upload, and writes it to the first writeCount targets that answer.
func (s *simulation) storeFile(fileID []byte, size int64, writeCount int) (*simulatedFile, error) {
	if fileID == nil {
		s.fileCount++
		fileID = binary.BigEndian.AppendUint64(make([]byte, 24), s.fileCount)
	}
	response, err := s.leader.Load().BeginUpload(s.t.Context(), &wire.BeginUploadRequest{FileId: fileID, SealedSize: size})
	if err != nil {
		return nil, err
	}
	file := &simulatedFile{id: fileID, volumeID: response.VolumeId, generation: response.Generation}
	s.withLock(func() {
		s.registerFile(file.volumeID, &wire.FileEntry{FileId: fileID, Generation: file.generation, SealedSize: size})
		for _, target := range response.Targets {
			peer := s.peers[target.PeerId-1]
			if len(file.placements) < writeCount && (target.HasCopy && peer.isOnline && peer.hasFile(file) ||
				!target.VerifyOnly && s.appendFile(peer.id, file.volumeID, target.Placement, file.generation, false)) {
				file.placements = append(file.placements, target.Placement)
			}
		}
	})
	return file, nil
}

func (s *simulation) commitFile(file *simulatedFile) error {
	commit := &wire.CommitUploadRequest{FileId: file.id, VolumeId: file.volumeID, Generation: file.generation, Placements: file.placements, IsPart: file.isPart}
	response, err := s.leader.Load().WriteBatch(s.t.Context(), &wire.WriteBatchRequest{
		Writes: []*wire.ShardWrite{{Write: &wire.ShardWrite_CommitUpload{CommitUpload: commit}}},
	})
	if err != nil {
		return err
	}
	return response.Results[0].Status.DecodeError()
}

func (s *simulation) uploadFiles(count int, size int64) (files []*simulatedFile) {
	s.t.Helper()
	for range count {
		file, err := s.storeFile(nil, size, int(s.settings.Target))
		s.require(err)
		s.require(s.commitFile(file))
		files = append(files, file)
		time.Sleep(10 * time.Millisecond)
	}
	return files
}

func (p *mockPeer) hasFile(file *simulatedFile) bool {
	pack := p.packs[file.volumeID]
	return pack != nil && pack.files.Contains(file.generation)
}

// listDiskCopies returns the peers whose disks have a file.
func (s *simulation) listDiskCopies(file *simulatedFile) []uint64 {
	return s.listPeers(func(peer *mockPeer) bool { return peer.hasFile(file) })
}

// listReadableCopies returns the peers that would return a file's bytes now.
func (s *simulation) listReadableCopies(file *simulatedFile) []uint64 {
	return s.listPeers(func(peer *mockPeer) bool { return peer.isOnline && peer.readCode == 0 && peer.hasFile(file) })
}

// listRecordedCopies returns the peers that the catalog lists for a file.
func (s *simulation) listRecordedCopies(file *simulatedFile) (peerIDs []uint64) {
	volume := s.group.shard.GetVolume(file.volumeID)
	if volume == nil {
		return nil
	}
	for _, holder := range volume.Holders {
		if holder.HasFile(file.generation) {
			peerIDs = append(peerIDs, holder.PeerID)
		}
	}
	slices.Sort(peerIDs)
	return peerIDs
}

func (s *simulation) countGroups(peerIDs []uint64) int {
	networks := map[string]bool{}
	s.withLock(func() {
		for _, peerID := range peerIDs {
			networks[s.peers[peerID-1].spec.Network] = true
		}
	})
	return len(networks)
}

func (s *simulation) listGroup(group int) []uint64 {
	return s.listPeers(func(peer *mockPeer) bool { return peer.spec.Network == fmt.Sprint("network", group) })
}

func (s *simulation) getStatus() *wire.ShardStatus {
	s.t.Helper()
	status, err := s.leader.Load().GetStatus(s.t.Context(), &wire.ShardRequest{})
	s.require(err)
	return status
}

func (s *simulation) requireReadable(count int, files ...*simulatedFile) {
	s.t.Helper()
	for _, file := range files {
		if copies := s.listReadableCopies(file); len(copies) < count {
			s.t.Fatalf("generation %d of volume %x is readable on %v; expected at least %d peers", file.generation, file.volumeID, copies, count)
		}
	}
}

// requireAccurateCatalog checks that the catalog lists exactly the copies on the disks.
func (s *simulation) requireAccurateCatalog(files ...*simulatedFile) {
	s.t.Helper()
	for _, file := range files {
		if recorded, onDisk := s.listRecordedCopies(file), s.listDiskCopies(file); !slices.Equal(recorded, onDisk) {
			s.t.Fatalf("generation %d of volume %x: the catalog lists %v and the disks have %v", file.generation, file.volumeID, recorded, onDisk)
		}
	}
}

// loseCopies empties the peers' disks. With isNoticed they report it, as after a scrub.
func (s *simulation) loseCopies(isNoticed bool, peerIDs ...uint64) {
	s.editPeers(func(peer *mockPeer) {
		for _, pack := range peer.packs {
			pack.files = ""
		}
		if isNoticed {
			peer.inventoryVersion++
		}
	}, peerIDs...)
}
