package shardleader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/catalog"
)

// The seed fixes the operations, the faults and the leaders' generators. The order of goroutines varies between runs.
func TestRandomFaultsKeepPromisesAndConverge(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runSimulation(t, layout{18, 6, 4, uint32(seed % 3)}, func(s *simulation) { runRandomFaults(s, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func runRandomFaults(s *simulation, random *rand.Rand) {
	var live, deleted []*simulatedFile
	// uploads holds every generation of each file ID, aborted and deleted ones included.
	uploads := map[string][]*simulatedFile{}
	returnTimes := map[uint64]time.Time{}
	for range 600 {
		peerID := uint64(1 + random.IntN(len(s.peers)))
		switch choice := random.IntN(100); {
		case choice < 25:
			var fileID []byte
			if len(deleted) > 0 && random.IntN(2) == 0 {
				fileID, deleted = deleted[0].id, deleted[1:]
			}
			file, err := s.storeFile(fileID, smallFileSize, 2+random.IntN(4))
			if err != nil {
				break
			}
			uploads[string(file.id)] = append(uploads[string(file.id)], file)
			if s.commitFile(file) == nil {
				if copies := s.listDiskCopies(file); s.countGroups(copies) < 3 {
					s.t.Fatalf("a file was acknowledged with copies on %v", copies)
				}
				live = append(live, file)
			}
		case choice < 33 && len(live) > 0:
			if index := random.IntN(len(live)); s.deleteFile(live[index]) == nil {
				deleted, live = append(deleted, live[index]), slices.Delete(live, index, index+1)
			}
		case choice < 55 && returnTimes[peerID].IsZero():
			s.setOnline(false, peerID)
			returnTimes[peerID] = time.Now().Add([]time.Duration{policyHour, 10 * policyHour, 4 * policyDay}[random.IntN(3)])
		case choice < 57:
			// A disk is wiped only while every file has another copy.
			if !slices.ContainsFunc(live, func(file *simulatedFile) bool { return len(s.listReadableCopies(file)) < 2 }) {
				s.loseCopies(true, peerID)
			}
		case choice >= 92:
			s.stopLeader()
			s.startLeader()
		}
		s.group.hasFault.Store(random.IntN(20) == 0)
		time.Sleep(time.Duration(random.Int64N(int64(policyHour))))
		for peerID, returnTime := range returnTimes {
			if time.Now().After(returnTime) {
				s.setOnline(true, peerID)
				delete(returnTimes, peerID)
			}
		}
		for _, file := range live {
			if len(s.listDiskCopies(file)) == 0 {
				s.t.Fatalf("generation %d of volume %x has no copy", file.generation, file.volumeID)
			}
		}
		for _, generations := range uploads {
			s.requireCopyLimit(generations)
		}
	}

	s.group.hasFault.Store(false)
	s.setOnline(true, s.listPeers(func(*mockPeer) bool { return true })...)
	time.Sleep(4 * policyDay)
	s.requireReadable(3, live...)
	s.requireAccurateCatalog(live...)
	for _, generations := range uploads {
		for _, file := range generations {
			if copies := s.listDiskCopies(file); len(copies) > 0 && !slices.Contains(live, file) {
				s.t.Fatalf("dead generation %d of volume %x is still on %v", file.generation, file.volumeID, copies)
			}
		}
	}
}

// requireCopyLimit counts one content's copies on the disks of online and recently departed peers. Only a rejoining holder
// is exempt: one that was absent for the departure timeout, and whose expiry is committed.
func (s *simulation) requireCopyLimit(generations []*simulatedFile) {
	s.t.Helper()
	counted := s.listPeers(func(peer *mockPeer) bool {
		return (peer.isOnline || time.Since(peer.lastSeen) < 3*policyDay) && slices.ContainsFunc(generations, func(file *simulatedFile) bool {
			holder := s.group.shard.GetVolume(file.volumeID).FindPeer(peer.id)
			return peer.hasFile(file) && (!peer.hasExpired || holder == nil || holder.State != catalog.HolderExpired)
		})
	})
	if len(counted) > s.settings.GetCopyLimit() {
		s.t.Fatalf("copies are on %v; the limit is %d", counted, s.settings.GetCopyLimit())
	}
}
