package pack

import (
	"hash/crc32"
	"sync"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (f *fixture) buildAppendFiles(files ...testFile) (*wire.AppendFilesRequest, []byte) {
	request := &wire.AppendFilesRequest{VolumeId: f.volumeID, Placement: f.placement}
	var payload []byte
	for _, file := range files {
		request.Files, payload = append(request.Files, file.getEntry()), append(payload, file.data...)
	}
	request.PayloadCrc32C = crc32.Checksum(payload, castagnoli)
	return request, payload
}

// appendFiles returns one error per file.
func (f *fixture) appendFiles(files ...testFile) []error {
	fileErrors, err := f.AppendFiles(f.buildAppendFiles(files...))
	for len(fileErrors) < len(files) {
		fileErrors = append(fileErrors, err)
	}
	return fileErrors
}

func TestAppendFilesSharesOneSyncAndFencesEachFile(t *testing.T) {
	f := newFixture(t)
	removed, stored := makeFile(1, 1, 100), makeFile(2, 2, 200)
	files := []testFile{makeFile(3, 3, 16), removed, makeFile(4, 4, 2*chunkSize+1), stored, makeFile(5, 5, 60)}
	f.storeFiles(stored)
	f.expectCode(f.removeFile(removed), link.CodeOK)
	syncCount := 0
	f.disk.setIntercept(func(operation string) error {
		if operation == "sync" {
			syncCount++
		}
		return nil
	})
	for range 2 { // The duplicate call stores nothing.
		for index, err := range f.appendFiles(files...) {
			f.expectCode(err, map[bool]link.Code{true: link.CodeFenced}[index == 1])
		}
		f.expectTrue(syncCount == 2, "sync count is %d; expected one each of the pack and its index copy", syncCount)
	}
	p := f.getPack(testVolume)
	f.expectTrue(p.size == p.computeLiveBytes() && f.writeCount.Load() == 0, "%d of %d bytes are live", p.computeLiveBytes(), p.size)
	f.losePower(1)
	f.expectInventory(2, 3, 4, 5)
	f.expectFiles(files[0], files[2], files[3], files[4])
	f.expectCode(f.DropVolume(&wire.DropVolumeRequest{VolumeId: testVolume, Placement: f.placement}), link.CodeOK)
	f.expectCode(f.appendFiles(makeFile(6, 6, 16))[0], link.CodeFenced)
}

func TestAppendFilesRefusesInvalidRequests(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		edit     func(*wire.AppendFilesRequest)
		expected link.Code
	}{
		{func(r *wire.AppendFilesRequest) { r.PayloadCrc32C++ }, link.CodeCorrupt},
		{func(r *wire.AppendFilesRequest) { r.Files[1].SealedSize++ }, link.CodeInvalid},
		{func(r *wire.AppendFilesRequest) { r.Files[1].SealedSize-- }, link.CodeInvalid},
		{func(r *wire.AppendFilesRequest) { r.Files[0].SealedSize, r.Files[1].SealedSize = 0, 200 }, link.CodeInvalid},
		{func(r *wire.AppendFilesRequest) { r.Files[1] = nil }, link.CodeInvalid},
		{func(*wire.AppendFilesRequest) {}, link.CodeOK},
	} {
		f.expectInventory()
		request, payload := f.buildAppendFiles(makeFile(1, 1, 100), makeFile(2, 2, 100))
		test.edit(request)
		_, err := f.AppendFiles(request, payload)
		f.expectCode(err, test.expected)
	}
	f.expectInventory(1, 2)
}

func TestAppendFilesStoresTheFilesThatFitTheQuota(t *testing.T) {
	f := newFixture(t)
	f.storeFiles(makeFile(1, 1, 100))
	quotaBytes := f.GetHealth().UsedBytes + 10_000
	f.SetQuota(quotaBytes)
	files := []testFile{makeFile(2, 2, 20_000), makeFile(3, 3, 6000), makeFile(4, 4, 6000), makeFile(5, 5, 100)}
	expectedCodes := []link.Code{link.CodeFull, link.CodeOK, link.CodeFull, link.CodeOK}
	for index, err := range f.appendFiles(files...) {
		f.expectCode(err, expectedCodes[index])
	}
	usedBytes, writeCount := f.GetHealth().UsedBytes, f.writeCount.Load()
	f.expectTrue(usedBytes <= quotaBytes && writeCount == 0, "%d of %d bytes are used, and %d writes are registered", usedBytes, quotaBytes, writeCount)
	f.losePower(1)
	f.expectInventory(1, 3, 5)
	f.expectFiles(files[1], files[3])
}

// TestAppendFilesSurvivesEveryFault interrupts two concurrent writers at each disk operation in turn: once with an
// error after which the disk works again, and once with a power loss.
func TestAppendFilesSurvivesEveryFault(t *testing.T) {
	const writerCount, batchCount, batchSize = 2, 4, 5 // The records cross into a second index block.
	var files []testFile
	for number := range writerCount * batchCount * batchSize {
		files = append(files, makeFile(number, uint64(number+1), 300+number*50))
	}
	for _, fault := range []error{errInjected, errPowerLoss} {
		for failedIndex, operationCount := 0, 1; failedIndex < operationCount; failedIndex++ {
			f, fileErrors := newFixture(t), make([]error, len(files))
			var mutex sync.Mutex
			operationCount = 0
			f.disk.setIntercept(func(string) error {
				mutex.Lock()
				defer mutex.Unlock()
				if operationCount++; operationCount == failedIndex+1 || operationCount > failedIndex && fault == errPowerLoss { //nolint:errorlint // The value is the sentinel itself.
					return fault
				}
				return nil
			})
			var writers sync.WaitGroup
			for writer := range writerCount {
				writers.Go(func() {
					for start := writer * batchSize; start < len(files); start += writerCount * batchSize {
						copy(fileErrors[start:], f.appendFiles(files[start:start+batchSize]...))
					}
				})
			}
			writers.Wait()
			f.losePower(uint64(failedIndex))
			for index, file := range files {
				err := f.verifyFile(file)
				f.expectTrue(err == nil || fileErrors[index] != nil && link.GetCode(err) == link.CodeNotFound,
					"%v at operation %d: file %d was answered with %v, and its read fails with %v", fault, failedIndex, index, fileErrors[index], err)
			}
		}
	}
}
