package pack

import (
	"context"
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

	// With a checkpoint, attributes cost a seek for each block of 16 inodes.
	f.saveWholeCheckpoint()
	f.closeFiles()
	operationCount, f.disk.readBytes = 0, 0
	f.disk.intercept = func(operation string) error {
		if operationCount += 16; operation == "stamp" {
			operationCount -= 15
		}
		return nil
	}
	getDiskTime := func() time.Duration {
		return time.Duration(operationCount/16)*seekTime + time.Duration(f.disk.readBytes)*time.Second/bytesPerSecond
	}
	f.open()
	f.expectCode(f.verifyFile(file), link.CodeOK)
	f.expectTrue(getDiskTime() < 2*time.Second, "the first read needs %v of disk time with a checkpoint", getDiskTime())
	listed := &wire.InventoryResponse{Volumes: f.ListInventory(0), DamagedVolumes: f.ListDamagedVolumes(0), IsIncomplete: f.HasUnavailablePack(0)}
	located, err := f.Locate([][]byte{file.id[:]})
	f.expectCode(f.findChangedPacks(), link.CodeOK)
	f.expectTrue(proto.Equal(listed, inventory) && f.GetHealth().Accepting, "the checkpoint lists other copies than the packs")
	f.expectTrue(err == nil && len(located) == 1, "Locate returned %v, %v", located, err)
	f.expectTrue(getDiskTime() < 5*time.Second, "the inventory needs %v of disk time with a checkpoint", getDiskTime())
	f.closeFiles()
}

func TestWaitForShardEndsWithItsContext(t *testing.T) {
	f := newLargeFixture(t)
	f.restart()
	ctx, cancel := context.WithCancel(t.Context())
	f.disk.setIntercept(func(string) error { cancel(); return nil })
	f.expectCode(f.WaitForShard(ctx, 0), link.CodeUnavailable)
	f.expectCode(f.WaitForShard(ctx, 1), link.CodeOK)
	f.expectCode(f.WaitForShard(t.Context(), 0), link.CodeOK)
	f.expectTrue(!f.isLoading(), "the shard's packs are not all listed")
}
