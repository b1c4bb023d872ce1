package pack

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestLocateMatchesSearchOfEveryPack(t *testing.T) {
	const fileCount, volumeCount = 12, 3 * maxSearchedPacks
	var files []testFile
	var fileIDs [][]byte
	for number := range fileCount {
		file := makeFile(number/2, 0, 16)
		file.id[31] = byte(number) // Two files share each prefix.
		files, fileIDs = append(files, file), append(fileIDs, file.id[:])
	}
	rapid.Check(t, func(t *rapid.T) {
		f, generation := newFixture(t), uint64(0)
		for range 6 {
			for range rapid.IntRange(1, 2*maxSearchedPacks).Draw(t, "changes") {
				file := rapid.SampledFrom(files).Draw(t, "file")
				generation++
				file.generation, f.placement, f.volumeID = generation, uint32(generation), 1+generation*rapid.Uint64Range(0, 7).Draw(t, "volume")%volumeCount
				switch rapid.IntRange(0, 5).Draw(t, "request") {
				case 0:
					f.expectCode(f.removeFile(file), link.CodeOK)
				case 1:
					f.stageFiles(f.placement, file)
					f.activatePlacement()
				case 2:
					f.expectCode(f.appendFiles(file)[0], link.CodeOK)
				case 3:
					f.expectCode(f.DropVolume(&wire.DropVolumeRequest{VolumeId: f.volumeID, Placement: f.placement}), link.CodeOK)
				default:
					f.storeFiles(file)
				}
			}
			var actual, expected []string
			located, err := f.Locate(fileIDs)
			for _, found := range located {
				actual = append(actual, fmt.Sprint(found.VolumeId, found.File.Generation))
			}
			for _, p := range f.listRegisteredPacks() {
				for _, file := range files {
					if entry := p.findEntry(file.id); hasExtent(entry) {
						expected = append(expected, fmt.Sprint(p.volumeID, entry.generation))
					}
				}
			}
			f.expectTrue(err == nil && slices.Equal(actual, expected), "Locate returned %q, %v; expected %q", actual, err, expected)
			_, searchedPacks := f.getLocationTable()
			f.expectTrue(len(searchedPacks) <= maxSearchedPacks, "Locate searches %d packs", len(searchedPacks))
		}
	})
}
