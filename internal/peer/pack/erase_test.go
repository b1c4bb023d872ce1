package pack

import (
	"bytes"
	"errors"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const largeFileBytes = 32 << 20

func TestRemovalErasesBytesInLargePack(t *testing.T) {
	for _, failingOperation := range []string{"none", "punch"} {
		t.Run(failingOperation, func(t *testing.T) {
			f := newFixture(t)
			large, small, between, medium, last := makeFile(1, 1, largeFileBytes), makeFile(2, 2, 3000), makeFile(3, 3, 100), makeFile(4, 4, 600_000), makeFile(5, 5, 100)
			f.storeFiles(large, small, between, medium, last)
			f.failOperation(failingOperation, errors.ErrUnsupported)
			p := f.getPack(testVolume)
			for _, file := range []testFile{small, medium} {
				entry := p.findEntry(file.id)
				f.expectCode(f.removeFile(file), link.CodeOK)
				f.runBackgroundWork()
				extent := make([]byte, entry.getExtentSize())
				f.expectCode(p.withFile(func(file File) error { return readPadded(file, extent, entry.offset) }), link.CodeOK)
				f.expectTrue(bytes.Count(extent, []byte{0}) == len(extent), "the extent of the removed file of %d bytes has data", entry.size)
			}
			f.restart()
			f.expectFiles(large, between, last)
		})
	}
}

func TestFailedErasureSchedulesCompaction(t *testing.T) {
	f, removed := newFixture(t), makeFile(2, 2, 3000)
	f.storeFiles(makeFile(1, 1, largeFileBytes), removed)
	f.expectCode(f.removeFile(removed), link.CodeOK)
	p := f.getPack(testVolume)
	f.failOperation("write", errInjected)
	p.punchHoles()
	isPending, err := p.compactIfDue(t.Context())
	f.expectTrue(isPending && err == nil, "compactIfDue returned %v, %v; expected a pending compaction", isPending, err)
}
