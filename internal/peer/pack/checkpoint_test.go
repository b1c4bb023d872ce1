package pack

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// storeManyVolumes gives the store too many packs to load at its start. testVolume is one of them, and has generation 1000.
func (f *fixture) storeManyVolumes() *fixture {
	for f.volumeID = 1; f.volumeID <= eagerPackCount+2; f.volumeID++ {
		f.storeFiles(makeFile(1000, 1000, 16))
	}
	f.volumeID = testVolume
	return f
}

func newLargeFixture(t reporter) *fixture { return newFixture(t).storeManyVolumes() }

func (f *fixture) saveWholeCheckpoint() {
	f.t.Helper()
	f.expectCode(f.saveCheckpoint(0, func() bool { return false }), link.CodeOK)
}

// isListedFromCheckpoint reports that for the current volume.
func (f *fixture) isListedFromCheckpoint() bool {
	f.listPacks()
	p := f.registerPack(f.volumeID)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.isListedFromCheckpoint
}

// describeClaims returns all that the store says about its copies without a load.
func (f *fixture) describeClaims(files ...testFile) string {
	var fileIDs [][]byte
	for _, file := range files {
		fileIDs = append(fileIDs, file.id[:])
	}
	located, err := f.Locate(fileIDs)
	return fmt.Sprint(f.ListInventory(0), f.ListDamagedVolumes(0), f.HasUnavailablePack(0), f.ListVolumeIDs(), f.ListUsage(), located, err)
}

// expectTrueClaims follows a start, and compares the claims before and after every pack is loaded.
func (f *fixture) expectTrueClaims(files ...testFile) {
	f.t.Helper()
	claimed := f.describeClaims(files...)
	for _, p := range f.listPacks() {
		_ = p.loadOnce() // The claims show a failure.
	}
	actual := f.describeClaims(files...)
	f.expectTrue(claimed == actual, "the store claimed\n%s\nbut has\n%s", claimed, actual)
}

// The memory file system's modification times never change, so only the invalidation of sections protects the claims.
func TestCheckpointMatchesPacksAcrossFailures(t *testing.T) {
	var contents []testFile
	for number, size := range []int{16, 700, 9000, 20_000} {
		contents = append(contents, makeFile(number, 0, size))
	}
	rapid.Check(t, func(t *rapid.T) {
		f := newLargeFixture(t)
		for step := range uint32(rapid.IntRange(1, 15).Draw(t, "steps")) {
			if rapid.Bool().Draw(t, "has whole checkpoint") {
				f.restart() // After a torn commit, only the second load leaves an exact watermark.
				f.runBackgroundWork()
				f.saveWholeCheckpoint()
				f.losePower(1)
				f.expectTrue(f.isListedFromCheckpoint(), "the checkpoint omits an intact pack")
			}
			file := rapid.SampledFrom(contents).Draw(t, "file")
			file.generation, f.placement = uint64(1+step), 1+step
			requests := []func(){
				func() { _ = f.appendFile(file) },
				func() { _ = f.removeFile(file) },
				func() { _ = f.DropVolume(&wire.DropVolumeRequest{VolumeId: testVolume, Placement: f.placement}) },
				func() {
					staging := *f
					staging.isStaged = true
					_ = staging.appendFile(file)
					_, _ = f.Activate(testVolume, f.placement)
				},
				func() { _ = f.getPack(testVolume).compact(t.Context()) },
				func() { f.getPack(testVolume).maintain(t.Context()) },
				func() { _ = f.saveCheckpoint(0, func() bool { return false }) },
				func() { _ = f.checkpoint.removeIfUnusable(0) },
			}
			// A few operations fail, or all that follow.
			remainingCount, failedCount := rapid.IntRange(0, 80).Draw(t, "operations"), rapid.SampledFrom([]int{1, 2, 5, 1 << 30}).Draw(t, "failures")
			f.disk.setIntercept(func(string) error {
				if remainingCount--; remainingCount < 0 && remainingCount >= -failedCount {
					return errPowerLoss
				}
				return nil
			})
			for _, index := range rapid.SliceOfN(rapid.IntRange(0, len(requests)-1), 1, 4).Draw(t, "requests") {
				requests[index]()
			}
			f.disk.setIntercept(nil)
			if rapid.Bool().Draw(t, "is killed") {
				f.restart()
			} else {
				f.losePower(rapid.Uint64().Draw(t, "seed"))
			}
			f.expectTrueClaims(contents...)
		}
	})
}

func TestActivationOfPackWithSameSizeInvalidatesSection(t *testing.T) {
	f, removed := newLargeFixture(t), makeFile(1, 1, 2*smallPackBytes)
	f.volumeID = 100
	f.storeFiles(removed)
	f.failOperation("punch", errors.ErrUnsupported)
	f.expectCode(f.removeFile(removed), link.CodeOK)
	f.getPack(f.volumeID).punchHoles()
	f.saveWholeCheckpoint()
	f.placement = 2
	f.stageFiles(f.placement, makeFile(2, 2, len(removed.data)))
	packPath, previous := f.getPack(f.volumeID).path, f.disk.files[f.getPack(f.volumeID).path]
	f.disk.setIntercept(func(string) error {
		if f.disk.files[packPath] != previous {
			return errPowerLoss // The process is killed right after the rename.
		}
		return nil
	})
	_, _ = f.Activate(f.volumeID, f.placement)
	f.disk.setIntercept(nil)
	f.restart()
	f.expectInventory(2, 1000)
}

func TestCheckpointIsNotUsedForChangedFile(t *testing.T) {
	file := makeFile(1, 1, 100)
	for name, change := range map[string]func(path string, older []byte) error{
		"older pack":     func(path string, older []byte) error { return os.WriteFile(path, older, 0o600) },
		"truncated pack": func(path string, older []byte) error { return os.Truncate(path, int64(len(older))) },
		"deleted pack":   func(path string, _ []byte) error { return os.Remove(path) },
		"zeroed pack": func(path string, older []byte) error {
			return errors.Join(os.WriteFile(path, make([]byte, len(older)+2*slotSize), 0o600), os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
		},
	} {
		for _, isRunning := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/running=", isRunning), func(t *testing.T) {
				f := newDiskFixture(t).storeManyVolumes()
				path := f.getPack(testVolume).path
				older, err := os.ReadFile(path)
				f.expectCode(err, link.CodeOK)
				f.storeFiles(file)
				if !isRunning {
					f.saveWholeCheckpoint()
				}
				f.handles.evict(path) // Windows cannot delete an open file.
				f.expectCode(change(path, older), link.CodeOK)
				f.saveWholeCheckpoint()
				f.restart()
				f.expectInventory(1000)
				f.volumeID++
				f.expectTrue(f.isListedFromCheckpoint(), "the checkpoint omits an unchanged pack")
				f.expectTrueClaims(file)
			})
		}
	}
}

func TestDamagedCheckpointChangesNoClaim(t *testing.T) {
	f := newLargeFixture(t)
	f.saveWholeCheckpoint()
	original, expected, size := f.disk, f.describeClaims(), f.checkpoint.size
	for offset := int64(0); offset < size; offset += 29 {
		f.disk = original
		f.losePower(1)
		file, err := f.disk.Open(f.checkpoint.getPath())
		f.expectCode(err, link.CodeOK)
		switch offset % 3 {
		case 0:
			err = writeAt(file, []byte{0xa5}, offset)
		case 1:
			err = file.Truncate(offset)
		case 2:
			f.disk.files[f.checkpoint.getPath()].badOffset = offset
		}
		f.expectCode(errors.Join(err, file.Close()), link.CodeOK)
		f.restart()
		f.expectTrue(f.describeClaims() == expected, "damage at offset %d changed the claims", offset)
		f.expectCode(f.removeFile(makeFile(1000, 1000, 16)), link.CodeOK)
		if inode := f.disk.files[f.checkpoint.getPath()]; inode != nil {
			inode.badOffset = 0
		}
		f.restart()
		f.expectTrueClaims()
	}
}

func TestUnreadablePackIsWithdrawnAfterStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, file := newRunningFixture(t).storeManyVolumes(), makeFile(1, 1, 100)
		f.storeFiles(file)
		path := f.getPack(testVolume).path
		f.Close()
		f.disk.files[path].badOffset = 1
		f.expectCode(f.disk.Remove(getIndexCopyPath(path)), link.CodeOK)
		f.open()
		synctest.Wait()
		f.expectInventory(1000)
		f.expectTrue(f.HasUnavailablePack(0) && f.GetHealth().InventoryVersion > 0, "health is %v; expected a new inventory version", f.GetHealth())
		f.hasWorkers = false
		f.restart()
		f.expectInventory(1000)
	})
}

func TestRunningStoreKeepsCheckpointCurrentAndBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRunningFixture(t).storeManyVolumes()
		var removed []testFile
		for number := range 2000 {
			removed = append(removed, makeFile(2000+number, 1, 16))
		}
		f.expectCode(f.sendRemoval(removed), link.CodeOK)
		for number := range 30 {
			f.storeFiles(makeFile(number, uint64(number+1), 16))
			time.Sleep(3 * checkpointInterval)
			synctest.Wait()
			crashed := fixture{t: t, disk: f.disk.losePower(rand.New(rand.NewPCG(1, 0))), dataDirectory: f.dataDirectory, volumeID: testVolume}
			crashed.open()
			f.expectTrue(crashed.isListedFromCheckpoint() && crashed.listGenerations() == f.listGenerations(), "the checkpoint lacks change %d", number)
			f.expectTrue(crashed.checkpoint.size < 2*maxObsoleteCheckpointBytes, "the checkpoint has %d bytes", crashed.checkpoint.size)
		}
	})
}

func TestStartRepeatsNoErasureThatCheckpointRecords(t *testing.T) {
	for _, failingOperation := range []string{"none", "punch"} {
		f, removed := newLargeFixture(t), makeFile(2, 2, 200_000)
		f.storeFiles(makeFile(1, 1, 2_000_000), removed)
		f.failOperation(failingOperation, errors.ErrUnsupported)
		f.expectCode(f.removeFile(removed), link.CodeOK)
		f.runBackgroundWork()
		f.saveWholeCheckpoint()
		usedBytes, path := f.GetHealth().UsedBytes, f.getPack(testVolume).path
		f.losePower(1)
		f.disk.setIntercept(func(operation string) error {
			f.expectTrue(operation != "punch", "the start erases the garbage again")
			return nil
		})
		f.runBackgroundWork()
		f.expectTrue(f.GetHealth().UsedBytes == usedBytes, "%d bytes are used; expected %d", f.GetHealth().UsedBytes, usedBytes)
		sectors := slices.Collect(maps.Values(f.disk.files[path].sectors))
		f.expectTrue(!bytes.Contains(slices.Concat(sectors...), removed.data[5000:5016]), "the removed file has survived a power loss")

		// A copy of the directory that fills the holes must not hide them from the quota.
		for index := range f.disk.files[path].size / sectorSize {
			if f.disk.files[path].sectors[index] == nil {
				f.disk.files[path].sectors[index] = make([]byte, sectorSize)
			}
		}
		f.restart()
		f.listPacks()
		f.expectTrue(f.GetHealth().UsedBytes > 2_200_000, "%d bytes are used; expected the whole pack", f.GetHealth().UsedBytes)
	}
}

func TestRemovalSucceedsIfCheckpointIsUnwritable(t *testing.T) {
	f := newLargeFixture(t)
	f.saveWholeCheckpoint()
	isFirstWrite := true
	f.disk.setIntercept(func(operation string) error {
		if operation == "write" && isFirstWrite {
			isFirstWrite = false
			return syscall.ENOSPC
		}
		return nil
	})
	f.expectCode(f.removeFile(makeFile(1000, 1000, 16)), link.CodeOK)
	_, err := f.disk.Open(f.checkpoint.getPath())
	f.expectTrue(errors.Is(err, fs.ErrNotExist), "opening the checkpoint returned %v; expected its removal", err)
}

// These are the rules of every earlier release, which must not change a pack beside a checkpoint.
func TestCheckpointIsTemporaryFileOfEarlierReleases(t *testing.T) {
	if !isStoreFile(checkpointFileName) || !isLeftover(checkpointFileName, nil) {
		t.Fatalf("%s would survive a downgrade", checkpointFileName)
	}
}

func FuzzCheckpoint(f *testing.F) {
	saved := section{sectionHeader{VolumeID: 1, PackSize: 4096}, index{entries: []record{{kind: kindCopy, generation: 1, offset: 2176, size: 16}}}}
	first := encodeSection(saved, 0)
	f.Add(append(first, encodeSection(saved, int64(len(first)))...))
	f.Fuzz(func(t *testing.T, data []byte) {
		content, err := readCheckpoint(bytes.NewReader(data))
		for volumeID, parsed := range content.sections {
			if err != nil || len(content.headerOffsets[volumeID]) == 0 || !slices.Equal(parsed.index.entries, saved.index.entries) {
				t.Fatalf("readCheckpoint returned %+v, %v; expected only the seed's section, with its offset", parsed, err)
			}
		}
	})
}
