package load

import (
	"math/rand/v2"

	"github.com/selwyn-commons/holdfast/internal/lab/numbered"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

const (
	// uploadedReadShare is the share of the reads that go to the generator's own uploads, beside an archive.
	uploadedReadShare = 0.01
	// permutationFactor is a prime above every file count, so multiplying by it permutes the ranks.
	permutationFactor = 4_294_967_291
	// KeptNumber is that of the archive's file which is never deleted.
	KeptNumber = 0
)

// Archive describes the files of a generated catalog. The slices take the numbers in turn.
type Archive struct {
	Files     *numbered.Files
	FileCount uint32
	// AuditCount is the number of uniformly drawn files that Audit reads, over all slices.
	AuditCount int
}

func (g *Generator) describeArchivedFile(random *rand.Rand, number uint32) file {
	files := g.options.Archive.Files
	return file{
		index: uint64(number), size: files.GetSize(number), hash: files.ComputeHash(number),
		isArchived: true, isNamed: random.Float64() < g.options.NameShare,
	}
}

func (g *Generator) isNumberDeleted(number uint32) bool {
	_, isDeleted := g.deletedNumbers.Load(number)
	return isDeleted
}

// sampleFile draws the file of a read, and returns false if another slice has it, or if it is deleted.
func (g *Generator) sampleFile(random *rand.Rand) (file, bool) {
	options := &g.options
	if options.Archive == nil || random.Float64() < uploadedReadShare && !g.ranking.isEmpty() {
		return g.ranking.sampleFile(random, options.ZipfExponent, options.Slice)
	}
	// The seed shifts the ranks, so that another run has other popular files.
	count := uint64(options.Archive.FileCount)
	rank := uint64(stats.SampleZipf(random, int(count), options.ZipfExponent)) + options.Seed*permutationFactor%count
	number := uint32(rank % count * permutationFactor % count)
	if !options.Slice.Contains(int(number)) || g.isNumberDeleted(number) {
		return file{}, false
	}
	return g.describeArchivedFile(random, number), true
}

// drawNumber returns one of the slice's numbers, and false if it is deleted or the slice has none.
func (g *Generator) drawNumber(random *rand.Rand) (number uint32, ok bool) {
	slice := g.options.Slice
	count := slice.CountItems(int(g.options.Archive.FileCount))
	if count == 0 {
		return 0, false
	}
	number = uint32(random.IntN(count)*slice.GetCount() + slice.Index)
	return number, !g.isNumberDeleted(number)
}

// selectDeletedFile returns a uniformly drawn file, which gets no further read.
func (g *Generator) selectDeletedFile(random *rand.Rand) (file, bool) {
	if g.options.Archive == nil {
		return g.ranking.removeFile()
	}
	// A later run with the same seed draws the same numbers first.
	for range g.options.Archive.FileCount {
		if number, ok := g.drawNumber(random); ok && number != KeptNumber {
			g.deletedNumbers.Store(number, struct{}{})
			return g.describeArchivedFile(random, number), true
		}
	}
	return file{}, false
}

// deleteArchivedFile deletes the file's name, which retains its bytes. Unless f.isNamed, it then deletes those by hash.
func (g *Generator) deleteArchivedFile(f file) outcome {
	named := f
	named.isNamed = true
	if result := g.deletePath(g.getFilePath(named)); result.cause != "" || f.isNamed {
		return result
	}
	return g.deletePath(g.getFilePath(f))
}

func (g *Generator) listAuditedFiles() (files []file) {
	if g.options.Archive == nil {
		return nil
	}
	random := rand.New(rand.NewPCG(g.options.getSliceSeed(), streamAudit))
	for range g.options.Slice.CountItems(g.options.Archive.AuditCount) {
		if number, ok := g.drawNumber(random); ok {
			files = append(files, g.describeArchivedFile(random, number))
		}
	}
	return files
}

func (r *fileRanking) isEmpty() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.files) == 0
}
