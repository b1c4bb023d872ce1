package pack

import (
	"maps"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

type fileState struct {
	generation uint64
	isRemoved  bool
	// placement is the highest one that wrote the copy or removed it as surplus. It is 0 for a deleted file.
	placement uint32
}

func (s fileState) supersedes(generation uint64, placement uint32) bool {
	return generation < s.generation || generation == s.generation && s.isRemoved && (s.placement == 0 || placement <= s.placement)
}

// model is the expected state of one volume. Placements and generations start at 1.
type model struct {
	files                       map[int]fileState
	placement, droppedPlacement uint32
}

func (m *model) isFenced(number int, generation uint64, placement uint32) bool {
	return placement <= m.droppedPlacement || m.files[number].supersedes(generation, placement)
}

func (m *model) addCopy(number int, generation uint64, placement uint32) {
	if state := m.files[number]; state.generation == generation {
		placement = max(placement, state.placement)
	}
	m.files[number] = fileState{generation, false, placement}
}

func (m *model) hasData() bool {
	for _, state := range m.files {
		if !state.isRemoved {
			return true
		}
	}
	return false
}

// TestStoreMatchesModelAcrossPowerLoss interrupts random requests at random disk operations.
// Afterwards, each file must have its state from before or after that request.
func TestStoreMatchesModelAcrossPowerLoss(t *testing.T) {
	var contents []testFile
	for number, size := range []int{16, 700, 9000, chunkSize + 1, 20_000, wire.PartSize + 300} {
		contents = append(contents, makeFile(number, 0, size))
	}
	rapid.Check(t, func(t *rapid.T) {
		f, expected := newFixture(t), model{files: map[int]fileState{}}
		var padding []*wire.FileEntry // moves the write position close to the end of an index block
		for i := range rapid.SampledFrom([]int{0, getBlockCapacity(0) - 3}).Draw(t, "padding") {
			padding = append(padding, makeFile(100+i, 1000, 16).getEntry())
		}
		f.expectCode(f.Remove(&wire.RemoveRequest{VolumeId: testVolume, Files: padding}), link.CodeOK)
		for step := range rapid.IntRange(1, 25).Draw(t, "steps") {
			before := expected
			expected.files = maps.Clone(before.files)
			request, code := drawRequest(t, f, &expected, contents, step)
			remainingCount, hasLostPower := rapid.IntRange(0, 60).Draw(t, "operations"), false
			f.disk.setIntercept(func(string) error {
				if remainingCount--; remainingCount < 0 {
					hasLostPower = true
					return errPowerLoss
				}
				return nil
			})
			err := request()
			f.disk.setIntercept(nil)
			if err == nil || !hasLostPower {
				f.expectCode(err, code)
				before = expected
			}
			if hasLostPower && rapid.Bool().Draw(t, "kill first") {
				f.restart()
				expected = observeState(f, contents, before, expected)
				before = expected // What a restarted store reports must be durable.
			}
			if hasLostPower || rapid.IntRange(0, 3).Draw(t, "power loss") == 0 {
				f.losePower(rapid.Uint64().Draw(t, "seed"))
			}
			expected = observeState(f, contents, before, expected)
		}
	})
}

// drawRequest updates m, and returns the request with its expected code.
func drawRequest(t *rapid.T, f *fixture, m *model, contents []testFile, step int) (func() error, link.Code) {
	number := rapid.IntRange(0, len(contents)-1).Draw(t, "file")
	file := contents[number]
	file.generation = uint64(step/3 + rapid.IntRange(1, 3).Draw(t, "generation"))
	if current := m.files[number].generation; current != 0 && rapid.Bool().Draw(t, "same generation") {
		file.generation = current
	}
	placement := max(1, m.droppedPlacement+uint32(rapid.IntRange(0, 3).Draw(t, "placement")))
	f.placement = placement
	switch rapid.SampledFrom([]string{"append", "append", "append", "remove", "remove surplus", "activate", "drop", "maintain"}).Draw(t, "request") {
	case "append":
		request := func() error { return f.appendFile(file) }
		if len(file.data) <= wire.PartSize && rapid.Bool().Draw(t, "as a batch") {
			request = func() error { return f.appendFiles(file)[0] }
		}
		if m.isFenced(number, file.generation, placement) {
			return request, link.CodeFenced
		}
		m.addCopy(number, file.generation, placement)
		m.placement = max(m.placement, placement)
		return request, link.CodeOK
	case "remove":
		if file.generation >= m.files[number].generation {
			m.files[number] = fileState{file.generation, true, 0}
		}
		return func() error { return f.removeFile(file) }, link.CodeOK
	case "remove surplus":
		state := m.files[number]
		if !state.supersedes(file.generation, placement) && (file.generation > state.generation || placement >= state.placement) {
			m.files[number] = fileState{file.generation, true, placement}
		}
		return func() error { return f.removeSurplusCopy(file) }, link.CodeOK
	case "activate":
		request := func() error { _, err := f.Activate(testVolume, placement); return err }
		if placement <= m.droppedPlacement {
			return request, link.CodeFenced
		}
		if !m.isFenced(number, file.generation, placement) {
			f.stageFiles(placement, file)
			observeState(f, contents, model{maps.Clone(m.files), m.placement, m.droppedPlacement}, *m)
			m.addCopy(number, file.generation, placement)
		}
		if m.hasData() {
			m.placement = max(m.placement, placement)
		}
		return request, link.CodeOK
	case "drop":
		request := func() error { return f.DropVolume(&wire.DropVolumeRequest{VolumeId: testVolume, Placement: placement}) }
		if m.placement > placement {
			return request, link.CodeFenced
		}
		maps.DeleteFunc(m.files, func(_ int, state fileState) bool { return !state.isRemoved })
		m.placement, m.droppedPlacement = 0, max(m.droppedPlacement, placement)
		return request, link.CodeOK
	}
	return func() error { f.runBackgroundWork(); return nil }, link.CodeOK
}

func observeState(f *fixture, contents []testFile, before, after model) model {
	f.t.Helper()
	p := f.getOrCreatePack(testVolume)
	actual := model{map[int]fileState{}, p.placement, p.droppedPlacement}
	var generations []uint64
	for number, file := range contents {
		entry := p.findEntry(file.id)
		state := fileState{entry.generation, entry.kind == kindRemoved, entry.placement}
		f.expectTrue(state == before.files[number] || state == after.files[number],
			"file %d is %v; expected %v or %v", number, state, before.files[number], after.files[number])
		if state.generation != 0 {
			actual.files[number] = state
		}
		if state.generation == 0 || state.isRemoved {
			f.expectCode(f.verifyFile(file), link.CodeNotFound)
		} else {
			f.expectFiles(file)
			generations = append(generations, state.generation)
		}
	}
	f.expectInventory(generations...)
	f.expectTrue((actual.placement == before.placement || actual.placement == after.placement) &&
		(actual.droppedPlacement == before.droppedPlacement || actual.droppedPlacement == after.droppedPlacement),
		"state is %v; expected %v or %v", actual, before, after)
	return actual
}

// TestOneFailedOperationLosesNoAcknowledgedFile fails each disk operation of a workload in turn, and carries on.
func TestOneFailedOperationLosesNoAcknowledgedFile(t *testing.T) {
	var files []testFile
	for i := range getBlockCapacity(0) + 3 {
		files = append(files, makeFile(i, uint64(i+1), 1500))
	}
	for failedIndex, operationCount := 0, 1; failedIndex < operationCount; failedIndex++ {
		f := newFixture(t)
		operationCount = 0
		f.disk.setIntercept(func(string) error {
			if operationCount++; operationCount == failedIndex+1 {
				return errInjected
			}
			return nil
		})
		var acknowledged []testFile
		for i, file := range files {
			if f.appendFile(file) == nil && i > 0 {
				acknowledged = append(acknowledged, file)
			}
			f.getPack(testVolume).pendingWork.retryTime = time.Time{}
			if i == 1 || i == len(files)-1 {
				_ = f.removeFile(files[0])
				f.runBackgroundWork()
			}
		}
		f.expectTrue(len(acknowledged) >= len(files)-3, "failing operation %d left %d files", failedIndex, len(acknowledged))
		f.losePower(uint64(failedIndex))
		for _, file := range acknowledged {
			err := f.verifyFile(file)
			f.expectTrue(err == nil, "failing operation %d lost generation %d: %v", failedIndex, file.generation, err)
		}
	}
}

func TestFailedSyncFailsUnfinishedWrites(t *testing.T) {
	f, large := newFixture(t), makeFile(1, 1, wire.PartSize+1)
	f.storeFiles(makeFile(3, 3, 100))
	_, err := f.appendPart(large, 0)
	f.expectCode(err, link.CodeOK)
	f.disk.setIntercept(func(operation string) error {
		if operation == "sync" {
			return errInjected
		}
		return nil
	})
	f.expectCode(f.appendFile(makeFile(2, 2, 100)), link.CodeUnavailable)
	f.disk.setIntercept(nil)
	_, err = f.appendPart(large, 1)
	f.expectCode(err, link.CodeUnavailable)
	f.storeFiles(large)
	f.losePower(1)
	f.expectInventory(1, 3)
	f.expectFiles(large)
}
