package shardleader

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
)

func TestSurplusCopyIsDroppedWhileAnotherFileHasOnlyRejoiningCopies(t *testing.T) {
	runSimulation(t, layout{24, 12, 3, 0}, func(s *simulation) {
		files := s.uploadFiles(2, smallFileSize)
		returning := s.listReadableCopies(files[0])[:2]
		s.setOnline(false, returning...)
		time.Sleep(4 * policyDay)
		active := s.listHolders(files[0], catalog.HolderActive)
		s.setRefusesWrites(true, active...)
		s.loseFile(true, files[1], active...)
		s.loseFile(true, files[1], returning[0])
		s.loseFile(true, files[0], returning[1])
		time.Sleep(policyHour)
		s.setOnline(true, returning...)
		time.Sleep(policyDay)
		s.requireDiskCopies(files[0], active...)
		s.requireDiskCopies(files[1], returning[1])
	})
}

func TestNeededRejoiningHoldersReplaceEmptyOnes(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 1}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		var absent []uint64
		for len(s.listHolders(file, catalog.HolderExpired)) < 3 {
			absent = append(absent, s.listReadableCopies(file)[0])
			s.setOnline(false, absent...)
			time.Sleep(4 * policyDay)
		}
		returning, emptied := s.listHolders(file, catalog.HolderExpired), s.listHolders(file, catalog.HolderActive)
		s.loseCopies(true, emptied...)
		s.setRefusesWrites(true, emptied...)
		s.setOnline(true, emptied...)
		time.Sleep(policyHour)
		s.setOnline(true, returning...)
		time.Sleep(2 * policyDay)
		if rejoining := s.listHolders(file, catalog.HolderExpired); len(rejoining) > 0 {
			s.t.Fatalf("peers %v have no slot; expected them to take those of the empty holders %v", rejoining, emptied)
		}
	})
}

func TestRefusedUploadsDoNotKeepEmptyHolder(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 0}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		s.setOnline(false, 1, 2)
		s.setRefusesWrites(true, 3)
		for step := range 20 {
			time.Sleep(policyHour)
			if _, err := s.storeFile(file.id, volumeFileSize, 4); err == nil {
				s.t.Fatal("an upload got targets with two churn groups online")
			}
			if step == 0 {
				s.loseCopies(true, 3)
			}
		}
		if holders := s.listHolders(file, catalog.HolderActive); slices.Contains(holders, 3) {
			s.t.Fatalf("the active holders are %v; expected the empty peer 3 to be dropped", holders)
		}
	})
}
