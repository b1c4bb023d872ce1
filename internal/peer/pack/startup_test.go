package pack

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The disk's time is computed from its operations and bytes, so the result does not depend on the test machine.
func TestStartWith300000FilesOnSlowDisk(t *testing.T) {
	const volumeCount, filesPerVolume = 1760, 171
	const seekTime, bytesPerSecond = 15 * time.Millisecond, 20 << 20
	f := newFixture(t)
	var file testFile
	for volumeID := uint64(1); volumeID <= volumeCount; volumeID++ {
		f.volumeID = volumeID
		for generation := uint64(1); generation <= filesPerVolume; generation++ {
			file = makeFile(int(volumeID*filesPerVolume+generation), generation, 16)
			f.storeFiles(file)
		}
	}
	f.Close()
	var operationCount int64
	f.disk.readBytes, f.disk.intercept = 0, func(string) error { operationCount++; return nil }
	// Without its workers, the store reads only what the first request needs.
	store, err := newStore(f.dataDirectory, Options{FileSystem: f.disk})
	f.expectCode(err, link.CodeOK)
	f.Store = store
	f.expectCode(f.verifyFile(file), link.CodeOK)
	diskTime := time.Duration(operationCount)*seekTime + time.Duration(f.disk.readBytes)*time.Second/bytesPerSecond
	f.expectTrue(!f.GetHealth().Accepting, "the store accepts files before it knows how much of its quota is used")
	inventory := &wire.InventoryResponse{Volumes: f.ListInventory(0)}
	f.expectTrue(f.GetHealth().Accepting, "the store accepts no files although every index is loaded")
	t.Logf("the first read needs %v of disk time; the inventory has %d bytes", diskTime, proto.Size(inventory))
	f.expectTrue(diskTime < 10*time.Second, "the first read needs %v of disk time", diskTime)
	f.expectTrue(len(inventory.Volumes) == volumeCount && proto.Size(inventory) <= 32*volumeCount, "inventory is %v", inventory)
	f.closeFiles()
}
