package pack

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const resumedFileBytes = 5*wire.PartSize - 100

// expectResumedParts begins a write of file under a new writer ID.
func (f *fixture) expectResumedParts(file testFile, expected ...uint64) {
	f.t.Helper()
	f.writerID++
	parts, err := f.ResumeWrite(&wire.ResumeWriteRequest{VolumeId: f.volumeID, Placement: f.placement, File: file.getEntry(), WriterId: f.writerID, Staged: f.isStaged})
	f.expectCode(err, link.CodeOK)
	f.expectTrue(parts == seqset.Of(expected...), "the write has parts %v; expected %v", slices.Collect(parts.All()), expected)
}

func (f *fixture) sendParts(file testFile, parts ...int) (isComplete bool) {
	f.t.Helper()
	for _, part := range parts {
		var err error
		isComplete, err = f.appendPart(file, part)
		f.expectCode(err, link.CodeOK)
	}
	return isComplete
}

// writeTwoParts returns a file of generation 2, of which a resumable write has parts 0 and 2.
func (f *fixture) writeTwoParts() testFile {
	file := makeFile(2, 2, resumedFileBytes)
	f.expectResumedParts(file)
	f.sendParts(file, 0, 2)
	return file
}

func (f *fixture) suspendPlacement() {
	f.expectCode(f.DiscardStaged(&wire.PlacementRequest{VolumeId: f.volumeID, Placement: f.placement, KeepsResumableWrites: true}), link.CodeOK)
}

func (f *fixture) activatePlacement() {
	_, err := f.Activate(f.volumeID, f.placement)
	f.expectCode(err, link.CodeOK)
	f.isStaged = false
}

func TestLaterPlacementResumesWrite(t *testing.T) {
	photo, later := makeFile(1, 1, 50_000), makeFile(3, 3, 50_000)
	for name, test := range map[string]struct {
		isStaged  bool
		interrupt func(*fixture)
		expected  []uint64
	}{
		"active holder": {false, func(*fixture) {}, []uint64{1, 2, 3}},
		"suspension":    {true, (*fixture).suspendPlacement, []uint64{2, 3}},
		"lost request":  {true, func(*fixture) {}, []uint64{2, 3}},
		"activation":    {true, (*fixture).activatePlacement, []uint64{1, 2, 3}},
		"compaction": {true, func(f *fixture) {
			f.activatePlacement()
			f.expectCode(f.removeFile(photo), link.CodeOK)
		}, []uint64{2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newRunningFixture(t)
				f.isStaged = test.isStaged
				f.storeFiles(photo)
				video := f.writeTwoParts()
				test.interrupt(f)
				time.Sleep(stagingTimeout - time.Minute)
				f.placement++
				f.storeFiles(later)
				f.expectResumedParts(video, 0, 2)
				f.expectTrue(f.sendParts(video, 1, 3, 4), "the missing parts did not complete the file")
				f.activatePlacement()
				f.expectTrue(f.writeCount.Load() == 0 && f.unwrittenBytes.Load() == 0 && len(f.listStagedPacks()) == 0, "a write or a staged pack remains")
				f.losePower(1)
				f.expectInventory(test.expected...)
				f.expectFiles(video, later)
			})
		})
	}
}

func TestDelayedPartOfEarlierWriterCompletesNoFile(t *testing.T) {
	f := newFixture(t)
	video := f.writeTwoParts()
	earlier := *f
	f.expectResumedParts(video, 0, 2)
	f.sendParts(video, 3, 4)
	earlier.sendParts(video, 1)
	f.expectInventory()
}

func TestResumptionLeavesOtherWritesAlone(t *testing.T) {
	f := newFixture(t)
	f.placement = 2
	video, uploaded := f.writeTwoParts(), makeFile(1, 1, resumedFileBytes)
	f.sendParts(uploaded, 0)
	other := *f
	other.expectResumedParts(uploaded)
	other.expectResumedParts(makeFile(2, 3, resumedFileBytes))
	other.placement = 1
	other.expectResumedParts(video)
	f.expectTrue(f.sendParts(video, 1, 3, 4) && f.sendParts(uploaded, 1, 2, 3, 4), "a write lost its parts")
}

func TestUnusedResumableWriteIsDiscarded(t *testing.T) {
	for name, test := range map[string]struct {
		isStaged bool
		trigger  func(*fixture, testFile)
	}{
		"timeout":         {false, func(*fixture, testFile) { time.Sleep(stagingTimeout) }},
		"staging timeout": {true, func(*fixture, testFile) { time.Sleep(stagingTimeout) }},
		"delete":          {false, func(f *fixture, file testFile) { f.expectCode(f.removeFile(file), link.CodeOK) }},
		"lower quota":     {true, func(f *fixture, _ testFile) { f.SetQuota(resumedFileBytes) }},
		"discard": {true, func(f *fixture, _ testFile) {
			f.expectCode(f.DiscardStaged(&wire.PlacementRequest{VolumeId: f.volumeID, Placement: f.placement}), link.CodeOK)
		}},
		"refused file": {true, func(f *fixture, file testFile) {
			f.SetQuota(resumedFileBytes * 3 / 2)
			f.volumeID++
			f.expectCode(f.appendFile(file), link.CodeFull)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newRunningFixture(t)
				f.isStaged = test.isStaged
				video := f.writeTwoParts()
				f.suspendPlacement()
				test.trigger(f, video)
				time.Sleep(writeTimeout + 5*maintenanceInterval)
				usedBytes := f.GetHealth().UsedBytes
				f.expectTrue(usedBytes < wire.PartSize && f.unwrittenBytes.Load() == 0, "the store still uses %d bytes", usedBytes)
			})
		})
	}
}
