package pack

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// FuzzPack opens arbitrary bytes as a pack. No read may return wrong bytes, and a new append must be durable.
func FuzzPack(fuzz *testing.F) {
	seed := newFixture(fuzz)
	var files []testFile
	for i := range getBlockCapacity(0) + 2 {
		files = append(files, makeFile(i, uint64(i+1), 16+i))
		seed.storeFiles(files[i])
		if i == 2 || i == getBlockCapacity(0) {
			seed.expectCode(seed.removeFile(files[i-1]), link.CodeOK)
			data := make([]byte, seed.GetHealth().UsedBytes)
			seed.expectCode(seed.getPack(testVolume).withFile(func(file File) error { return readPadded(file, data, 0) }), link.CodeOK)
			fuzz.Add(data)
			fuzz.Add(data[:len(data)/2])
		}
	}
	fuzz.Add([]byte{})
	fuzz.Fuzz(func(t *testing.T, data []byte) {
		saved, _ := readIndexCopy(bytes.NewReader(data), testVolume)
		if _, err := inspectPack(bytes.NewReader(data), testVolume, saved); err != nil {
			return
		}
		f, added := newFixture(t), makeFile(1000, 1000, 100)
		file, err := f.disk.Create(filepath.Join(f.directory, formatPackName(testVolume)))
		f.expectCode(err, link.CodeOK)
		f.expectCode(writeAt(file, data, 0), link.CodeOK)
		f.restart()
		f.storeFiles(added)
		f.losePower(1)
		f.runBackgroundWork()
		f.expectFiles(added)
		for _, file := range files {
			code := link.GetCode(f.verifyFile(file))
			f.expectTrue(code == link.CodeOK || code == link.CodeNotFound || code == link.CodeCorrupt, "code is %v", code)
		}
	})
}
