package pack

import (
	"errors"
	"testing"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (f *fixture) invertRange(offset, length int64) {
	f.t.Helper()
	file, err := f.fileSystem.Open(f.getPack(f.volumeID).path)
	f.expectCode(err, link.CodeOK)
	data := make([]byte, length)
	f.expectCode(readPadded(file, data, offset), link.CodeOK)
	for i := range data {
		data[i] = ^data[i]
	}
	f.expectCode(errors.Join(writeAt(file, data, offset), file.Sync(), file.Close()), link.CodeOK)
}

// bypassIndexCopy runs change, and leaves the index copy as it was before.
func (f *fixture) bypassIndexCopy(change func()) {
	path := getIndexCopyPath(f.getPack(f.volumeID).path)
	f.expectCode(f.disk.Rename(path, path+".saved"), link.CodeOK)
	change()
	f.expectCode(f.disk.Rename(path+".saved", path), link.CodeOK)
}

func TestOverwrittenRangeLosesOnlyTheCopiesInIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		var files []testFile
		for i := range rapid.IntRange(2, 200).Draw(t, "fileCount") {
			files = append(files, makeFile(i, uint64(i+1), 300))
		}
		f.storeFiles(files...)
		removed, files := files[0], files[1:]
		isRemoved := rapid.Bool().Draw(t, "isRemoved") // A removal compacts the pack, which moves its index blocks.
		if isRemoved {
			f.expectCode(f.removeFile(removed), link.CodeOK)
		} else {
			files = append([]testFile{removed}, files...)
		}
		f.runBackgroundWork()
		p := f.getPack(testVolume)
		start := rapid.Int64Range(0, p.size-1).Draw(t, "start")
		end := rapid.Int64Range(start+1, p.size).Draw(t, "end")
		var intact []testFile
		var generations []uint64
		for _, file := range files {
			if entry := p.findEntry(file.id); entry.offset >= end || entry.getDataOffset()+entry.size <= start {
				intact, generations = append(intact, file), append(generations, file.generation)
			}
		}
		f.invertRange(start, end-start)
		for range 2 {
			f.restart()
			f.restart() // The second start precedes the rewrite of the index.
			for _, file := range files {
				_ = f.verifyFile(file) // A read finds the damage of an extent.
			}
			f.runBackgroundWork()
			f.expectFiles(intact...)
			f.expectInventory(generations...)
		}
		if isRemoved {
			f.expectCode(f.appendFile(removed), link.CodeFenced)
		}
	})
}

func TestOutdatedIndexCopyRevivesNoRemovedOrDroppedCopy(t *testing.T) {
	f, removed, dropped := newFixture(t), makeFile(1, 1, 100), makeFile(2, 2, 100)
	f.storeFiles(removed, dropped)
	f.runBackgroundWork()
	f.bypassIndexCopy(func() { f.expectCode(f.removeSurplusCopy(removed), link.CodeOK) })
	f.restart()
	f.expectInventory(2)
	f.bypassIndexCopy(func() {
		f.expectCode(f.DropVolume(&wire.DropVolumeRequest{VolumeId: testVolume, Placement: 1}), link.CodeOK)
	})
	f.restart()
	f.expectInventory()
}

func TestOutdatedIndexCopyRemovesNoLaterCopy(t *testing.T) {
	f, file := newFixture(t), makeFile(1, 1, 100)
	f.storeFiles(file)
	f.expectCode(f.removeSurplusCopy(file), link.CodeOK)
	f.expectCode(f.DropVolume(&wire.DropVolumeRequest{VolumeId: testVolume, Placement: 1}), link.CodeOK)
	f.runBackgroundWork()
	f.placement = 2
	f.bypassIndexCopy(func() { f.storeFiles(file) })
	f.restart()
	f.expectFiles(file)
}
