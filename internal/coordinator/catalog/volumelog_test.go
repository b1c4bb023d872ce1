package catalog

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestChangedVolumesFollowChangesBetweenPages(t *testing.T) {
	for seed := range uint64(20) {
		s, random := openTestShard(t), rand.New(rand.NewPCG(seed, 0))
		var cursor *wire.VolumeCursor
		listed, completeCount := map[uint64]seqset.Set{}, 0
		for range 400 {
			switch fileID := makeFileID(random.IntN(30)); random.IntN(40) {
			case 0:
				requireSuccess(t, s.Load(s.db))
			case 1:
				for range 2 * volumeLogLength {
					s.volumeLog.addChange(0)
				}
			case 2, 3, 4, 5, 6:
				s.upload(fileID, 1+random.Uint64N(uint64(len(s.volumes.byID))+1), "")
			case 7, 8, 9:
				s.execute(&catalogpb.RemoveReference{FileId: fileID})
			}
			page, err := s.ListChangedVolumes(s.db, cursor, 3, func(uint64) bool { return false })
			if requireSuccess(t, err); page.IsReset {
				clear(listed)
			}
			for _, volume := range page.Volumes {
				listed[volume.VolumeId] = seqset.Set(volume.LiveGenerations)
			}
			if cursor = page.Cursor; !page.IsComplete {
				continue
			}
			completeCount++
			if !maps.EqualFunc(listed, s.listVolumes(), func(live seqset.Set, volume *Volume) bool { return live == volume.Live }) || page.DeleteCount != s.GetMeta().DeleteCount {
				t.Fatalf("seed %d: the pages have volumes %v and %d deletes; expected the shard's state", seed, listed, page.DeleteCount)
			}
		}
		if s.close(); completeCount == 0 || len(listed) == 0 {
			t.Errorf("seed %d has %d complete pages and %d volumes; expected some", seed, completeCount, len(listed))
		}
	}
}

func TestListVolumeFilesReturnsRequestedGenerationsUpToLimit(t *testing.T) {
	s := openTestShard(t)
	defer s.close()
	for number := 1; number <= 6; number++ {
		s.upload(makeFileID(number), uint64(number+2)/3, "")
	}
	response, err := s.ListVolumeFiles(s.db, &wire.ListVolumeFilesRequest{Volumes: []*wire.VolumeGenerations{
		{VolumeId: 1, Generations: []byte(seqset.Of(1, 3, 9))}, {VolumeId: 7, Generations: []byte(seqset.Of(1))}, {VolumeId: 2, Generations: []byte(seqset.Of(2, 3))},
	}}, 3)
	requireSuccess(t, err)
	var keys []byte
	var generations []uint64
	for _, files := range response.Volumes {
		keys, generations = append(keys, files.FileKeys...), append(generations, files.Generations...)
	}
	expectedKeys := slices.Concat(wire.GetFileKey(makeFileID(1)), wire.GetFileKey(makeFileID(3)), wire.GetFileKey(makeFileID(5)))
	if !bytes.Equal(keys, expectedKeys) || !slices.Equal(generations, []uint64{1, 3, 2}) {
		t.Errorf("the keys are %x and the generations %v; expected those of files 1, 3 and 5", keys, generations)
	}
}
