package pack

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// The disk's time is computed from its operations and bytes, so the result does not depend on the test machine.
func TestStartWith300000FilesOnSlowDisk(t *testing.T) {
	const volumeCount, filesPerVolume = 60, 5000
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
	f.disk.readBytes, f.disk.intercept = 0, func(operation string) error {
		// The size of an open file comes from its inode in memory.
		if operation != "size" {
			operationCount++
		}
		return nil
	}
	f.open()
	f.expectCode(f.verifyFile(file), link.CodeOK)
	inventory := &wire.InventoryResponse{Volumes: f.ListInventory(0)}
	diskTime := time.Duration(operationCount)*seekTime + time.Duration(f.disk.readBytes)*time.Second/bytesPerSecond
	t.Logf("%d operations and %d bytes take %v; the inventory has %d bytes", operationCount, f.disk.readBytes, diskTime, proto.Size(inventory))
	f.expectTrue(diskTime < 10*time.Second, "the first read needs %v of disk time", diskTime)
	f.expectTrue(len(inventory.Volumes) == volumeCount && proto.Size(inventory) <= 32*volumeCount, "inventory is %v", inventory)
	f.Close()
}
