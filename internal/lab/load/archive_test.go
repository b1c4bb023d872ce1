package load

import (
	"math/rand/v2"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/lab/numbered"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
)

func TestSlicesReadEveryArchivedFileUntilTheyDeleteIt(t *testing.T) {
	const fileCount, sliceCount = 31, 2
	readSlices := map[uint64]int{}
	for index := range sliceCount {
		options := NewDefaultOptions()
		options.Gateways, options.FileCount, options.Seed = []string{"http://127.0.0.1:1"}, 0, 7
		options.Archive, options.Slice = &Archive{Files: numbered.NewFiles(100), FileCount: fileCount}, partition.Slice{Index: index, Count: sliceCount}
		generator, err := NewGenerator(options)
		testutil.RequireNoError(t, err)
		random := rand.New(rand.NewPCG(1, 1))
		for range 5000 {
			if read, ok := generator.sampleFile(random); ok {
				readSlices[read.index] |= 1 << index
			}
		}
		for range 1000 {
			generator.selectDeletedFile(random)
		}
		for range 1000 {
			if read, ok := generator.sampleFile(random); ok && read.index != KeptNumber {
				t.Fatalf("slice %d reads file %d after it has deleted all", index, read.index)
			}
		}
		if generator.isNumberDeleted(KeptNumber) {
			t.Errorf("slice %d has deleted the kept file", index)
		}
	}
	for number := range uint64(fileCount) {
		if readSlices[number] != 1<<(number%sliceCount) {
			t.Errorf("file %d is read by the slices %02b; expected only its own", number, readSlices[number])
		}
	}
}
