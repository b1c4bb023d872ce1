package shardleader

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// makeReadOnly returns a holder of file that from now on stores nothing, and reports that.
func (s *simulation) makeReadOnly(file *simulatedFile) uint64 {
	peerID := s.listDiskCopies(file)[0]
	s.editPeers(func(peer *mockPeer) { peer.refusesWrites, peer.isNotAccepting = true, true }, peerID)
	s.withLock(func() {
		s.onRemove = func(peer *mockPeer) error {
			if peer.id == peerID {
				return link.Errorf(link.CodeUnavailable, "the disk is read-only")
			}
			return nil
		}
	})
	time.Sleep(time.Second)
	return peerID
}

func TestUploadReplacesHolderThatCannotStoreMark(t *testing.T) {
	for name, acknowledge := range map[string]func(*simulation, *simulatedFile) error{
		"upload": (*simulation).commitFile,
		"confirmation": func(s *simulation, file *simulatedFile) error {
			_, err := s.leader.Load().AcknowledgeFile(s.t.Context(), &wire.GenerationRequest{FileId: file.id, VolumeId: file.volumeID, Generation: file.generation})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runMarkSimulation(t, layout{peerCount: 9, groupCount: 3, target: 3, spare: 1}, func(s *simulation, file *simulatedFile) {
				s.makeReadOnly(file)
				for attempt := range 2 {
					if err := acknowledge(s, file); link.GetCode(err) != link.CodeAborted {
						s.t.Fatalf("attempt %d returned %v; expected %v", attempt, err, link.CodeAborted)
					}
				}
				repeated, err := s.storeFile(file.id, volumeFileSize, 3)
				s.require(err)
				s.require(s.commitFile(repeated))
				s.require(acknowledge(s, repeated))
				s.requireReadable(4, file)
			})
		})
	}
}

func TestHolderThatCannotStoreMarkCostsNoCopyAtLimit(t *testing.T) {
	runMarkSimulation(t, layout{peerCount: 9, groupCount: 3, target: 3, spare: 0}, func(s *simulation, file *simulatedFile) {
		holders := s.listDiskCopies(file)
		s.makeReadOnly(file)
		if err := s.commitFile(file); err == nil {
			s.t.Fatal("the commit succeeded with two marks")
		}
		if _, err := s.storeFile(file.id, volumeFileSize, 3); link.GetCode(err) != link.CodeUnavailable {
			s.t.Fatalf("the upload returned %v; expected %v", err, link.CodeUnavailable)
		}
		time.Sleep(time.Minute)
		if recorded := s.listRecordedCopies(file); !slices.Equal(recorded, holders) {
			s.t.Fatalf("the catalog lists %v; expected %v", recorded, holders)
		}
		s.withLock(func() { s.onRemove = nil })
		time.Sleep(time.Minute)
		repeated, err := s.storeFile(file.id, volumeFileSize, 3)
		s.require(err)
		s.require(s.commitFile(repeated))
	})
}

func TestUploadUsesHolderThatAcceptsWritesAgain(t *testing.T) {
	runMarkSimulation(t, layout{peerCount: 3, groupCount: 3, target: 3, spare: 0}, func(s *simulation, file *simulatedFile) {
		peerID := s.makeReadOnly(file)
		if err := s.commitFile(file); err == nil {
			s.t.Fatal("the commit succeeded with two marks")
		}
		time.Sleep(70 * time.Second)
		s.editPeers(func(peer *mockPeer) { peer.refusesWrites, peer.isNotAccepting = false, false }, peerID)
		// The order still fails, so that no delivery of the mark precedes the upload's plan.
		time.Sleep(time.Second)
		repeated, err := s.storeFile(file.id, volumeFileSize, 3)
		s.require(err)
		s.withLock(func() { s.onRemove = nil })
		s.require(s.commitFile(repeated))
	})
}
