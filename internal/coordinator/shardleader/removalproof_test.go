package shardleader

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// interceptingNetwork passes each call to a peer through intercept.
type interceptingNetwork struct {
	Network
	intercept func(peerID uint64, request link.Request) error
}

func (n interceptingNetwork) Route(peerID uint64) link.Caller {
	return callerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if err := n.intercept(peerID, request); err != nil {
			return link.Response{}, err
		}
		return n.Network.Route(peerID).Call(ctx, request)
	})
}

// readObserver calls onRead for each file that a peer returns.
type readObserver struct {
	diskObserver
	onRead func(*mockPeer, generationKey)
}

func (o readObserver) observeRead(peer *mockPeer, key generationKey) { o.onRead(peer, key) }

// The peers read from open handles, and only a proof makes them load the older packs that have replaced theirs.
func TestReadBackFromReplacedPacksPermitsNoRemovalOfLaterFile(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 4}, func(s *simulation) {
		var last *simulatedFile
		isReplaced := map[uint64]bool{}
		s.configureTerm = func(_ context.Context, config *Config) {
			config.Network = interceptingNetwork{config.Network, func(peerID uint64, request link.Request) error {
				s.withLock(func() {
					if request.Method == wire.Prove.ID && isReplaced[peerID] {
						pack := s.peers[peerID-1].getPack(last.volumeID)
						pack.files = pack.files.Subtract(seqset.Of(last.generation))
					}
				})
				return nil
			}}
		}
		s.stopLeader()
		s.startLeader()
		files := s.uploadFiles(2, smallFileSize)
		if last = files[1]; files[0].volumeID != last.volumeID {
			s.t.Fatal("the files are in different volumes")
		}
		s.postponeAudits()
		s.editPeers(func(peer *mockPeer) { peer.answersProofs = true }, 2, 3, 4)
		s.withLock(func() {
			s.observer = readObserver{s.observer, func(peer *mockPeer, _ generationKey) { isReplaced[peer.id] = peer.id != 1 }}
			s.onDrop = func(peer *mockPeer, _ uint64) {
				if peer.id == 1 && !slices.ContainsFunc(s.peers[1:], func(other *mockPeer) bool { return other.hasFile(last) }) {
					s.t.Error("peer 1 is ordered to drop the last copy")
				}
			}
		})
		s.setLeaving(true, 1)
		time.Sleep(policyHour)
		s.requireReadable(1, files...)
	})
}
