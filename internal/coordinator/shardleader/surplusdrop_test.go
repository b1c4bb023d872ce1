package shardleader

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cluster/copyproof"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// dropInterceptingNetwork has gateways that pass the last request of wire.DropSurplusHolder to intercept.
type dropInterceptingNetwork struct {
	Network
	intercept func(send func() error) error
}

func (n dropInterceptingNetwork) RouteToGateway(peerID uint64) (link.Caller, error) {
	gateway, err := n.Network.RouteToGateway(peerID)
	return serveSurplusDrops(gateway, func(peerID uint64) link.Caller {
		return callerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
			if request.Method != wire.DropVolume.ID {
				return n.Route(peerID).Call(ctx, request)
			}
			request.Header = slices.Clone(request.Header)
			return link.Response{}, n.intercept(func() error {
				_, err := n.Route(peerID).Call(context.WithoutCancel(ctx), request)
				return err
			})
		})
	}), err
}

// serveSurplusDrops returns gateway, except that wire.DropSurplusHolder reaches the peers by route.
func serveSurplusDrops(gateway link.Caller, route func(uint64) link.Caller) link.Caller {
	mux := link.NewMux()
	wire.DropSurplusHolder.Handle(mux, copyproof.Dropper{Route: route}.DropSurplusHolder)
	return callerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if request.Method == wire.DropSurplusHolder.ID {
			return mux.Call(ctx, request)
		}
		return gateway.Call(ctx, request)
	})
}

// replacedHolder is a file at a copy limit of 3, without the copy of an expired holder.
type replacedHolder struct {
	file      *simulatedFile
	expiredID uint64
	activeIDs []uint64
}

func runWithReplacedHolder(t *testing.T, intercept func(send func() error) error, run func(*simulation, replacedHolder)) {
	runSimulation(t, layout{4, 4, 3, 0}, func(s *simulation) {
		s.editPeers(func(peer *mockPeer) { peer.answersProofs = true }, 1, 2, 3, 4)
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Network = dropInterceptingNetwork{config.Network, intercept}
		}
		s.stopLeader()
		s.startLeader()
		file, holderIDs := s.replaceExpiredHolder()
		run(s, replacedHolder{file, holderIDs[0], s.listHolders(file, catalog.HolderActive)})
	})
}

func sendAtOnce(send func() error) error { return send() }

func TestSurplusHolderIsDroppedWithoutReadBack(t *testing.T) {
	runWithReplacedHolder(t, sendAtOnce, func(s *simulation, r replacedHolder) {
		s.require(s.deleteFile(&simulatedFile{id: s.getFileEntry(r.file.volumeID, 2).FileId, volumeID: r.file.volumeID, generation: 2}))
		s.stopLeader()
		s.startLeader()
		time.Sleep(time.Second)
		s.editPeers(func(peer *mockPeer) { peer.blocksCopies = true }, 1, 2, 3, 4)
		s.setOnline(true, r.expiredID)
		time.Sleep(time.Second) // The clock is virtual.
		s.requireDiskCopies(r.file, r.activeIDs...)
		if holder := s.group.shard.GetVolume(r.file.volumeID).FindPeer(r.expiredID); holder != nil {
			s.t.Errorf("the catalog still has the holder %+v", holder)
		}
	})
}

func TestReturningHolderKeepsOnlyIntactCopy(t *testing.T) {
	runWithReplacedHolder(t, sendAtOnce, func(s *simulation, r replacedHolder) {
		s.editPeers(func(peer *mockPeer) { peer.getPack(r.file.volumeID).badChunks[r.file.generation] = 0 }, r.activeIDs...)
		s.setOnline(true, r.expiredID)
		time.Sleep(policyHour) // The clock is virtual.
		if copies := s.listDiskCopies(r.file); !slices.Contains(copies, r.expiredID) {
			s.t.Errorf("the peers %v have copies; expected peer %d to keep the only intact one", copies, r.expiredID)
		}
	})
}

func TestReturningHolderKeepsOnlyReachableBytesOfReuploadedContent(t *testing.T) {
	runWithReplacedHolder(t, sendAtOnce, func(s *simulation, r replacedHolder) {
		deleted := &simulatedFile{id: s.getFileEntry(r.file.volumeID, 2).FileId, volumeID: r.file.volumeID, generation: 2}
		s.require(s.deleteFile(deleted))
		time.Sleep(time.Second) // The clock is virtual.
		uploaded, err := s.storeFile(deleted.id, smallFileSize, 3)
		s.require(err)
		s.require(s.commitFile(uploaded))
		s.setRefusesWrites(true, 1, 2, 3, 4)
		s.loseFile(false, uploaded, r.activeIDs...)
		s.setOnline(true, r.expiredID)
		time.Sleep(policyHour)
		s.requireDiskCopies(deleted, r.expiredID)
	})
}

func TestSurplusDropKeepsCopyThatIsNotOnRecord(t *testing.T) {
	var dropErr atomic.Pointer[error]
	intercept := func(send func() error) error { err := send(); dropErr.CompareAndSwap(nil, &err); return err }
	runWithReplacedHolder(t, intercept, func(s *simulation, r replacedHolder) {
		s.editPeers(func(peer *mockPeer) {
			pack := peer.getPack(r.file.volumeID)
			pack.files = pack.files.Union(seqset.Of(1 << 40))
			peer.packs = map[uint64]*mockPack{r.file.volumeID: pack}
		}, r.expiredID)
		s.setOnline(true, r.expiredID)
		s.waitForCondition("a gateway sends the drop", time.Second, func() bool { return dropErr.Load() != nil })
		if err := *dropErr.Load(); link.GetCode(err) != link.CodeConflict {
			s.t.Errorf("the drop returned %v; expected a conflict", err)
		}
	})
}

// The holder rejoins while it is offline, so only the check of its copies can fence the drop.
func TestDelayedSurplusDropRemovesNoCopyThatJustifiedEviction(t *testing.T) {
	var disconnect atomic.Pointer[func()]
	delayedDrops := make(chan func() error, 64)
	intercept := func(send func() error) error {
		delayedDrops <- send
		(*disconnect.Load())()
		return link.Errorf(link.CodeUnavailable, "the link has stalled")
	}
	runWithReplacedHolder(t, intercept, func(s *simulation, r replacedHolder) {
		disconnect.Store(new(func() {
			s.setOnline(false, r.expiredID, r.activeIDs[0], r.activeIDs[1])
			time.Sleep(time.Second / 4)
		}))
		s.setOnline(true, r.expiredID)
		s.waitForCondition("the holder rejoins", time.Second, func() bool { return len(s.listHolders(r.file, catalog.HolderExpired)) == 0 })
		// Only the other online holder's copy can be evicted.
		s.editPeers(func(peer *mockPeer) { peer.blockedMethods = []uint16{wire.Remove.ID} }, r.expiredID)
		s.setOnline(true, r.expiredID)
		s.waitForCondition("another holder removes its copy", wire.FencingTokenLifetime/2, func() bool { return len(s.listDiskCopies(r.file)) == 3 })
		for len(delayedDrops) > 0 {
			_ = (<-delayedDrops)()
		}
		s.requireDiskCopies(r.file, r.expiredID, r.activeIDs[0], r.activeIDs[1])
	})
}

func TestSurplusDropExpiresInTransit(t *testing.T) {
	var dropErr atomic.Pointer[error]
	intercept := func(send func() error) error {
		time.Sleep(wire.FencingTokenLifetime + time.Second)
		err := send()
		dropErr.CompareAndSwap(nil, &err)
		return err
	}
	runWithReplacedHolder(t, intercept, func(s *simulation, r replacedHolder) {
		s.setOnline(true, r.expiredID)
		s.waitForCondition("the drop arrives", time.Minute, func() bool { return dropErr.Load() != nil })
		if err := *dropErr.Load(); link.GetCode(err) != link.CodeAborted {
			s.t.Errorf("the drop returned %v; expected the refusal of its token", err)
		}
	})
}

// The expiry's commit was in progress when the peer returned.
func TestRejoinDoesNotWaitForRemovalFromBeforeExpiry(t *testing.T) {
	runSimulation(t, layout{4, 4, 3, 0}, func(s *simulation) {
		files := s.uploadFiles(2, smallFileSize)
		peerID := s.listDiskCopies(files[0])[0]
		s.editPeers(func(peer *mockPeer) { peer.blockedMethods = []uint16{wire.Remove.ID} }, peerID)
		s.require(s.deleteFile(files[1]))
		time.Sleep(time.Second) // The clock is virtual.
		volume := s.group.shard.GetVolume(files[0].volumeID)
		placement := volume.FindPeer(peerID).Placement
		s.require(s.leader.Load().changeHolder(s.t.Context(), volume, placement, catalogpb.ChangeHolder_CHANGE_EXPIRE))
		s.waitForCondition("the holder rejoins", time.Second, func() bool { return len(s.listHolders(files[0], catalog.HolderExpired)) == 0 })
	})
}
